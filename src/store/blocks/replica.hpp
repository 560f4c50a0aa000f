// One node's replica of one data group: its state, and the ways to read and change that.
#pragma once

#include <memory>
#include <optional>

#include "store/blobs/service.hpp"
#include "store/blocks/block_cache.hpp"
#include "store/blocks/group_state.hpp"
#include "store/blocks/leases.hpp"
#include "store/blocks/remains.hpp"
#include "store/blocks/room.hpp"
#include "store/blocks/router.hpp"
#include "store/blocks/waiters.hpp"
#include "store/replication/host.hpp"

namespace tarn::blocks {

// What the replicas on a node share.
struct Surroundings {
  ServiceOptions options;
  net::Transport& transport;
  Scheduler& scheduler;
  replication::Host& host;
  blobs::Service& blobs;
  Router router;
  RoomGuard room;
  std::function<void(GroupId)> on_elected;
  Leases leases{options};
  LoadBudget budget{options.loading_bytes};
  BlockCache cache{scheduler, blobs, budget, options.cache_bytes};
};

// The host may drop a replica while requests are under way, so their callbacks share ownership.
class Replica final : public std::enable_shared_from_this<Replica>, private BlobReferences {
 public:
  // Gives the entry to propose, now or later. It is called again each time that the entry bounces.
  using MakeEntry = std::function<void(Done<Buffer>)>;

  Replica(GroupId group, Surroundings& node);

  // As in replication::StateMachine.
  Buffer apply(LogIndex index, const Buffer& bytes);
  Buffer save() const { return state_.save(leased()); }
  void begin_era(LogIndex index, std::uint64_t token) { state_.begin_era(index, token); }
  Status restore(LogIndex index, const Buffer& saved);
  void on_leadership(bool leading);
  std::vector<replication::Birth> take_births() { return std::exchange(births_, {}); }
  // The host has let go of it. This touches nothing else, as the node may be shutting down.
  void retire();

  void tick();
  std::optional<CallId> expect_writer(ArrayId array, const std::vector<CallId>& excepted) {
    return waiters_.expect_writer(array, excepted);
  }

  GroupId group() const { return group_; }
  Surroundings& node() const { return node_; }
  const GroupState& state() const { return state_; }
  const Remains& remains() const { return remains_; }
  const Waiters& waiters() const { return waiters_; }
  // The index of the last entry applied. Unlike the state's, it is the same on all replicas, as
  // that counts Raft's own entries only where a snapshot ends with one.
  LogIndex reached() const { return state_.eras().index_at(node_.host.applied_index(group_)); }
  // As of its last election.
  std::uint64_t epoch() const { return epoch_; }
  // After a loss, one that is elected leads only once it knows which arrays are in doubt.
  bool leading() const { return leading_; }
  bool retired() const { return retired_; }
  Status not_leader() const;
  // The group is about to split, which it can only while no transaction is prepared.
  void stop_preparing() { stopped_preparing_ = true; }
  // kSplit if that stands in the part's way.
  Status check_may_prepare(const Part& part) const;

  // kNoSpace if the call is to write this many single elements, and the disks have no room for
  // them.
  Status check_room(const CallId& call, std::size_t elements) const;
  // Gives the value of the entry's outcome.
  void propose(const Entry& entry, Done<Bits> done);
  // Does what a ReviewDoubts asks. `latest` is as in AskDoubts.
  void review_doubts(const Loss& latest, Done<> done);
  // Proposes once nothing is in the way, and again if something got into the log first. kBusy if
  // that takes longer than `patience`.
  void write(Access access, std::optional<Duration> patience, MakeEntry make_entry,
             Done<Bits> done);
  // Calls `then` at a moment when an entry that names these blobs of `call` may be proposed: most
  // voters hold them, or else the call is closed or prepared, and the entry will name nothing new.
  // A call whose blobs can't be secured is aborted.
  void secure(const CallId& call, std::vector<BlobId> blobs, Done<> then);
  // Calls `resume` at a moment when the state holds everything that was saved before this call, and
  // no prepared transaction writes `blocks`.
  void read(BlockSets blocks, Waiters::Resume resume);
  // The same, provided that this replica really leads. The caller must find that out.
  void read_unconfirmed(BlockSets blocks, Waiters::Resume resume);
  // Forgets the versions superseded at or before `horizon` that no leased snapshot sees, as far
  // as Versions::collect_slice() goes.
  bool collect_slice(LogIndex horizon);
  // Forgets the remains that no backup has leased.
  void collect_remains();

  // Notes the blobs and uploads that it lacks, once it has caught up with the log for the first
  // time. Call it from time to time until has_taken_stock().
  void take_stock(const replication::ReplicaStatus& status);
  bool has_taken_stock() const { return took_stock_; }
  // Whether it has copied those, and any that have been found damaged.
  bool is_complete() const { return took_stock_ && node_.blobs.owed(group_) == 0; }

 private:
  struct Write;

  Versions::Wanted leased() const;
  void keep_for_backups(ArrayId dropped);
  void begin_leading();
  void copy_leases();
  bool knows_holders() const;
  void find_stock();
  void owe_stock();
  void watch_for_deadlock(std::weak_ptr<Write> pending);
  void attempt(const std::shared_ptr<Write>& write);
  void submit(const std::shared_ptr<Write>& write, Buffer entry);
  void append(Buffer entry, Done<Outcome> done);
  // The same, even before it leads.
  void log(Buffer entry, Done<Outcome> done);
  void reference(const BlobId& blob) override { node_.blobs.reference(group_, blob); }
  void release(const BlobId& blob) override { node_.blobs.release(group_, blob); }

  GroupId group_;
  Surroundings& node_;
  GroupState state_;
  Remains remains_{*this};
  Waiters waiters_;
  LogIndex restored_at_ = 0;
  std::vector<NodeId> lenders_;  // The voters whose leases it has copied.
  bool copying_leases_ = false;
  std::optional<LogIndex> stock_due_at_;  // What the leader of `stock_term_` had applied.
  std::uint64_t stock_term_ = 0;
  std::uint64_t epoch_ = 0;
  bool finding_stock_ = false;
  bool took_stock_ = false;
  bool elected_ = false;
  bool reporting_loss_ = false;
  bool leading_ = false;
  bool retired_ = false;
  bool stopped_preparing_ = false;
  std::vector<replication::Birth> births_;  // That the host has yet to take.
};

}  // namespace tarn::blocks
