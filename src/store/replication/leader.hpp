// One term of leadership: sending the log, counting majorities, and deciding when to resign.
#pragma once

#include <absl/container/inlined_vector.h>

#include <map>

#include "store/replication/entries.hpp"

namespace tarn::replication {

class Leader {
 public:
  // What the leader reads of its own replica.
  struct Local {
    NodeId self{};
    Term term = 0;
    Entries entries;
    LogIndex commit = 0;
    LogIndex saved = 0;
    bool can_write = true;
    std::vector<NodeId> slow;  // Voters that should neither lead nor be waited for, if others can.
  };

  // The last entry of `local` is the first of this term. Both arguments outlive the leader.
  Leader(const Local& local, const HostOptions& options);

  void tick();
  void on(NodeId from, const AppendReply& reply);
  void on(NodeId from, const ChunkReply& reply);
  // Call it after appending a membership.
  void follow_membership();

  // Returns a round that has not begun yet. The next send() begins it.
  Round request_round();
  // The last round in which a majority still followed this leader.
  Round confirmed_round() const;
  // The highest index that is now known to be committed.
  LogIndex commit() const;
  // The highest index that every member is known to have saved, whether or not it answers.
  LogIndex saved_by_all() const;
  bool established() const { return local_.commit >= first_index_; }
  bool majority_can_write() const;

  bool wants_snapshot() const;
  void offer_snapshot(const Snapshot& snapshot);
  // Followers that are answering have no use for the entries up to here.
  LogIndex needless_through() const;

  bool keeps_up(NodeId node) const;
  // Whether all followers keep up, and no other should be leading.
  bool calm() const;
  std::optional<NodeId> successor() const { return successor_; }
  void hand_over(NodeId to);
  // To any voter that keeps up. False if there is none.
  bool hand_over();
  // Set once the leader has lost its majority, or its successor is ready.
  std::optional<Resignation> resignation() const;

  std::vector<NodeId> lagging() const;

  // Sends at once only what a majority needs. The rest lingers until the send() after hurry().
  void send(Outbox& outbox);
  bool lingers() const { return lingers_; }
  void hurry() { hurried_ = true; }

 private:
  enum class Mode : std::uint8_t { kProbing, kFlowing, kWantsSnapshot, kSendingSnapshot };

  struct Transfer {
    std::uint64_t id = 0;
    Snapshot snapshot;
    std::uint64_t offset = 0;
    bool due = true;
  };

  // Notices a disk that neither fails nor finishes.
  struct Stall {
    LogIndex saved = 0;
    int ticks = 0;

    void tick(LogIndex saved_now, LogIndex wanted);
  };

  struct Follower {
    Mode mode = Mode::kProbing;
    LogIndex next = 0;
    LogIndex received = 0;
    LogIndex commit_sent = 0;
    Round round_sent = 0;
    bool heartbeat_due = true;

    // What counts toward majorities.
    std::optional<Stamp> stamp;
    LogIndex saved = 0;
    Round round = 0;
    bool caught_up = false;
    bool can_write = true;

    int silent_ticks = 0;
    int steady_ticks = 0;  // For how long it has kept up.
    Stall stall;

    // The bulk lane may be overtaken, so only a timer shows that something sent on it was lost.
    LogIndex bulk_index = 0;
    int bulk_ticks = 0;
    int bulk_losses = 0;
    Transfer transfer;

    bool awaits_bulk() const { return mode == Mode::kSendingSnapshot || bulk_index > received; }
    void probe_after(LogIndex index);
  };

  void tick(Follower& follower);
  void choose_successor();
  void discard_answers();
  void note_progress(Follower& follower, const AppendReply& reply);
  void note_rejection(Follower& follower, const Rejection& rejection);
  bool is_slow(NodeId node) const;
  std::optional<NodeId> sound_follower() const;
  bool answering(NodeId node) const;
  template <class Value>
  std::uint64_t majority_value(std::uint64_t own, Value value) const;

  using Nodes = absl::InlinedVector<NodeId, 6>;
  Nodes needed_followers() const;
  bool holds_back(const Follower& follower, bool needed);
  void send_entries(NodeId node, Follower& follower, Outbox& outbox) const;
  void send_chunk(NodeId node, Follower& follower, Outbox& outbox) const;

  const Local& local_;
  const HostOptions& options_;
  LogIndex first_index_;
  std::map<NodeId, Follower> followers_;

  Round round_ = 1;
  Round oldest_valid_round_ = 1;
  Round awaited_round_ = 1;
  bool round_requested_ = false;
  bool hurried_ = false;
  bool lingers_ = false;
  std::uint64_t transfers_ = 0;
  LogIndex commit_at_last_tick_;
  Stall own_stall_;

  std::optional<NodeId> successor_;
  int handover_ticks_ = 0;
  int failed_handovers_ = 0;
};

}  // namespace tarn::replication
