// Spreads each uploaded blob to its group's replicas, and decides when to acknowledge it.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <vector>

#include "store/blobs/repair.hpp"

namespace tarn::blobs {

class Uploads {
 public:
  Uploads(const Replica& replica, Repair& repair) : replica_(replica), repair_(repair) {}

  // The contract is that of the Upload message.
  void start(Upload upload, Done<> done);

  std::uint64_t copies_pending() const;

 private:
  // One replica's copy of one blob.
  struct Target {
    enum class State : std::uint8_t { kSkipped, kPutOff, kPending, kDurable, kFailed };
    State state = State::kSkipped;
    Status fault;
  };

  struct Spread {
    BlobKey key;
    Blob blob;
    Sequel sequel = Sequel::kNone;
    bool yields = false;
    Done<> done;  // Empty once it has been called.
    std::map<NodeId, Target> targets;
    // The group's membership as this node, and each holder of a copy, has seen it.
    std::vector<replication::Membership> views;

    bool is_durable() const;
    bool has(Target::State state) const;
    Status explain_failure() const;
  };
  using SharedSpread = std::shared_ptr<Spread>;

  // A copy of an answered upload that was put off. Its bytes are only on the others' disks.
  struct Arrear {
    BlobKey key;
    std::uint64_t bytes = 0;
  };

  // A node that takes copies, this one included. The copies of answered uploads are its *lag*.
  struct Destination {
    std::uint64_t copies_sent = 0;
    std::uint64_t pending_copies = 0;
    std::uint64_t pending_bytes = 0;
    std::uint64_t lag_bytes = 0;                 // In memory.
    std::map<CallId, std::uint64_t> lag_copies;  // With the arrears.
    std::deque<Arrear> arrears;
    std::uint64_t arrears_under_way = 0;
    Time progressed;       // When it last finished a copy, or was given one while idle.
    bool failing = false;  // Its last copy failed.
    Duration delay{};      // What its copies have lately taken.

    bool has_arrears() const { return !arrears.empty() || arrears_under_way > 0; }
    void begin_copy(std::uint64_t bytes, Time now);
    void end_copy(std::uint64_t bytes, bool succeeded, Time began, Time now);
    void end_lag(const BlobKey& key);
  };

  void take_view(const SharedSpread& spread, const replication::Membership& members);
  void send(const SharedSpread& spread, NodeId node);
  void send_those(const SharedSpread& spread, Target::State state);
  void on_copied(const SharedSpread& spread, NodeId node, Time began,
                 const Result<replication::Membership>& reply);
  void decide(const SharedSpread& spread);
  void answer(Spread& spread, Result<Nothing> result);

  void send_arrears(NodeId node);

  bool is_stalled(const Destination& destination) const;
  bool can_spare(NodeId node, const replication::Membership& members) const;
  std::optional<NodeId> choose_put_off(const Spread& spread) const;
  bool can_do_with_two(const Spread& spread) const;
  bool must_wait(const Spread& spread) const;
  void release_held();
  void review();
  void plan_review();

  const Replica& replica_;
  Repair& repair_;
  std::map<NodeId, Destination> destinations_;
  std::uint64_t unanswered_bytes_ = 0;
  std::vector<SharedSpread> held_;  // Durable, and waiting for a replica that lags.
  std::vector<std::weak_ptr<Spread>> short_handed_;  // They began with a copy put off.
  bool review_planned_ = false;
};

}  // namespace tarn::blobs
