// One group on one node: carries out its Raft's effects, and answers those who wait on them.
#pragma once

#include <deque>
#include <map>
#include <memory>

#include "store/replication/raft.hpp"

namespace tarn::replication {

class Replica {
 public:
  // `machine` holds the state at the base of the stored entries.
  Replica(GroupId group, NodeId self, const HostOptions& options, std::uint64_t seed, Stored stored,
          std::unique_ptr<StateMachine> machine);

  Raft& raft() { return raft_; }
  const Raft& raft() const { return raft_; }
  LogIndex applied() const { return applied_; }
  Tenure tenure() const { return {raft_.term(), leading_ && leads_in(*leading_)}; }
  ReplicaStatus status() const;
  Descent descent() const { return machine_->descent(); }

  void receive(NodeId from, Message message);
  // Those of the entries that it has passed since the last call, by log or by snapshot.
  std::vector<Birth> take_births();
  // Does nothing if the replica has a log.
  void be_born(const Birth& birth, Condition condition);
  void want_checkpoint() { checkpoint_wanted_ = true; }

  // Each takes what Raft returned for a request, and calls `done` through a later advance().
  void await_entry(Result<LogIndex> index, Done<Buffer> done);
  void await_round(Result<Round> round, Done<LogIndex> done);
  void await_handover(const Status& begun, Done<> done);
  void await_applied(LogIndex index, Time deadline, Done<> done);
  void await_saved(LogIndex index, Time deadline, Done<> done);

  struct Effects {
    std::optional<Record> record;  // Call raft().on_saved() once it is durable.
    Outbox messages;
    std::vector<Task> answers;
  };
  // Applies what is committed. Call it after any event.
  Effects advance(Time now);
  // The answers to all who still wait.
  std::vector<Task> abandon();

 private:
  template <class T>
  struct Waiter {
    Term term = 0;
    std::uint64_t awaited = 0;
    Done<T> done;
  };
  struct AppliedWaiter {
    Time deadline;
    Done<> done;
    bool needs_saved = false;
  };

  template <class T>
  void answer(Done<T> done, Result<T> result);
  bool leads_in(Term term) const { return raft_.leader() != nullptr && raft_.term() == term; }
  void note_lost_leadership();
  void apply_committed();
  void fail_proposals(bool all);
  void answer_reads();
  void answer_handovers();
  void answer_applied_waiters(Time now);
  Status lost(const char* what) const;
  Buffer save() const;

  GroupId group_;
  NodeId self_;
  LogIndex applied_;
  LogIndex born_through_ = applied_;
  Raft raft_;
  std::unique_ptr<StateMachine> machine_;
  std::optional<Term> leading_;  // The term in which the state machine was told that it leads.
  bool checkpoint_wanted_ = false;

  std::deque<Waiter<Buffer>> proposals_;
  std::deque<Waiter<LogIndex>> reads_;
  std::vector<Waiter<Nothing>> handovers_;
  std::multimap<LogIndex, AppliedWaiter> applied_waiters_;
  Time first_deadline_ = Time::max();
  std::vector<Task> answers_;
};

}  // namespace tarn::replication
