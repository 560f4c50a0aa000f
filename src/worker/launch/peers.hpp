// One launch's calls to other workers, and the stand-ins for those that have fallen silent.
//
// A stand-in takes over a silent worker's groups, its pieces and the requests that it has left
// unanswered. That is right only if nothing that the silent one did has to be undone or is lost
// with it, so each worker remembers with whom it has exchanged anything but reads.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "worker/protocol/calls.hpp"
#include "worker/protocol/launches.hpp"

namespace tarn::worker {

class Launch;

// Whether serving a request leaves nothing behind.
template <class Message>
inline constexpr bool kIsPure =
    std::is_same_v<Message, Gather> || std::is_same_v<Message, FetchParts> ||
    std::is_base_of_v<FetchBlock, Message> || std::is_same_v<Message, RunCalls> ||
    std::is_same_v<Message, FollowPlan>;

// It lives on the loop's thread.
class Peers {
 public:
  struct Call {
    net::Request request;
    bool is_pure = false;
    std::function<Status(Buffer, Duration)> done;  // After a fault, the launch is given up instead.
    Time sent{};
  };

  explicit Peers(Launch& launch) : launch_(launch) {}

  void call(Call call);
  // Whether to serve a request. One from a worker that has been replaced must be refused.
  bool admit(NodeId sender, bool is_pure);

  bool can_spare(NodeId node) const { return !entangled_.contains(node); }
  Time heard_at(NodeId node) const {
    const auto found = heard_at_.find(node);
    return found == heard_at_.end() ? Time::min() : found->second;
  }
  // The one that has been unanswered for longest, or null.
  const Call* oldest_call() const;
  bool is_replaced(NodeId node) const { return stand_ins_.contains(node); }
  bool has_stand_ins() const { return !stand_ins_.empty(); }
  void replace(const StandIn& stand_in);

 private:
  void answered(std::uint64_t ticket, Result<Buffer> reply, Duration taken);
  void fail(std::uint64_t ticket, const Status& cause);

  Launch& launch_;
  absl::flat_hash_map<std::uint64_t, Call> calls_;
  std::uint64_t tickets_ = 0;
  absl::flat_hash_set<NodeId> entangled_;
  absl::flat_hash_map<NodeId, Time> heard_at_;
  absl::flat_hash_map<NodeId, NodeId> stand_ins_;
};

}  // namespace tarn::worker
