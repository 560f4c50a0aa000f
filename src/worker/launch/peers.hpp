// One launch's calls to other workers, and when it last heard from each.
#pragma once

#include <absl/container/flat_hash_map.h>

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
  void note_heard(NodeId node);

  Time heard_at(NodeId node) const {
    const auto found = heard_at_.find(node);
    return found == heard_at_.end() ? Time::min() : found->second;
  }
  // The one that has been unanswered for longest, or null.
  const Call* oldest_call() const;

 private:
  void answered(std::uint64_t ticket, Result<Buffer> reply, Duration taken);
  void fail(std::uint64_t ticket, const Status& cause);

  Launch& launch_;
  absl::flat_hash_map<std::uint64_t, Call> calls_;
  std::uint64_t tickets_ = 0;
  absl::flat_hash_map<NodeId, Time> heard_at_;
};

}  // namespace tarn::worker
