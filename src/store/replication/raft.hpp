// One replica's side of the protocol. It takes events and returns effects, and has no I/O or clock.
// raft.cpp keeps the log and follows a leader, raft_election.cpp elects one, raft_recovery.cpp
// returns from a restart, and raft_history.cpp notices a rollback.
#pragma once

#include <deque>
#include <random>

#include "store/replication/backup_ages.hpp"
#include "store/replication/incarnations.hpp"
#include "store/replication/leader.hpp"
#include "store/replication/stored.hpp"
#include "store/replication/survey.hpp"

namespace tarn::replication {

class Raft {
 public:
  // `seed` must be new at each start. `options` outlives the replica. `stored.origin` is that of
  // the folder in which it now runs.
  Raft(NodeId self, const HostOptions& options, std::uint64_t seed, Stored stored);
  Raft(const Raft&) = delete;
  Raft& operator=(const Raft&) = delete;

  // Events.

  void tick();
  // Returns a snapshot that has arrived whole. Restore the state machine from it and, if that
  // works, call install() before any other event.
  std::optional<Snapshot> receive(NodeId from, Message message);
  void install(const Snapshot& snapshot);
  // The oldest record that was taken and not yet saved is now durable.
  void on_saved();
  // Lets go of the record, or of that and the messages, that lingers() speaks of.
  void hurry_update() { update_due_ |= holds_record(); }
  void hurry();
  void set_can_write(bool can_write) { local_.can_write = can_write; }
  void set_slow(std::vector<NodeId> voters) { local_.slow = std::move(voters); }
  // Whether any replica on its disk holds_lost_writes(). All that are from before a loss are then
  // kept, as writes are of no use without the catalog and the other blocks of their time.
  void set_disk_written_off(bool is_it) { is_disk_written_off_ = is_it; }
  // See StateMachine::lacks_data.
  void set_lacks_data(std::function<bool()> lacks_data) { lacks_data_ = std::move(lacks_data); }
  // Gives voters to a replica that has no entries. If `whole`, it has never had any.
  void assume_voters(std::vector<NodeId> voters, bool whole);
  // Whether it has no log, and never had one that it knows of.
  bool is_unborn() const { return recovery_ && local_.entries.last().index == 0 && !tombstone_; }
  // A replica that is_unborn() has lost nothing, as its node has merely missed a split.
  void expect_birth();
  // Starts the log of a replica that has none, once the state machine has the birth's state.
  void assume_birth(const Birth& birth, Condition condition);
  // The condition of a replica that is born of this one's entry at `index`.
  Condition condition_of_birth_at(LogIndex index) const;
  // See Host::replace_voters.
  void replace_voters(std::vector<NodeId> voters);
  // See Host::expect_voters.
  void expect_voters(std::vector<NodeId> voters) {
    if (recovery_) recovery_->survey.expect_voters(std::move(voters));
  }
  // See Host::force_recovery. False if it changes nothing.
  bool force_recovery(bool accept_loss);
  // See Host::recover_again. It asks `peer` too.
  void recover_again(NodeId peer);
  // See Host::drop.
  bool may_yield_to(const std::vector<NodeId>& successors);

  // Requests to a leader. Each is done once the index returned is committed in this term.

  Result<LogIndex> propose(Buffer command);
  Result<LogIndex> change_membership(MembershipChange change);
  // Done once leader()->confirmed_round() reaches the result.
  Result<Round> begin_read();
  // Done once this replica stops leading, and given up once leader()->successor() is empty.
  Status hand_over(NodeId to);

  // Effects. After any events: apply up to commit(), take these in order, and call trim().

  bool needs_checkpoint() const { return needs_checkpoint_; }
  // `state` is the state machine's at commit(), here and in offer_snapshot().
  Record take_checkpoint(Buffer state);
  std::optional<Update> take_update();
  void offer_snapshot(Buffer state);
  // They may be sent at once, before the records are saved.
  Outbox take_messages();
  // Frees committed entries that no follower is likely to ask for.
  void trim();
  // Whether it has held back anything that nobody waits for. Call hurry() soon.
  bool lingers() const { return holds_record() || (leader_ && leader_->lingers()); }
  bool holds_record() const { return holds_update() || holds_commit(); }

  Term term() const { return local_.term; }
  LogIndex commit() const { return local_.commit; }
  const Entries& entries() const { return local_.entries; }
  bool caught_up() const { return !recovery_; }
  // Whether its log, or the best that it has heard of since it started, has that node as a member.
  bool knows(NodeId node) const;
  // Whether some voter has shown that its log is of another history,
  bool is_disputed() const;
  // and whether most have.
  bool is_astray() const;
  // Whether it has been found astray. It then stays as it is, through restarts and accepted losses,
  // until its group resumes from this very history.
  bool is_proof() const { return proof_ != 0; }
  // Whether it has been found to have what an accepted loss gave up.
  bool holds_lost_writes() const;
  // The sign of a rollback: its own log is astray, or one that holds up its recovery is, or its
  // group has gone back to before an accepted loss.
  Sign lost_history() const;
  // Whether it has been waiting for a while on Survey::older_backups.
  bool is_of_two_ages() const {
    return recovery_ && recovery_->ticks_of_two_ages > 2 * options_.election_ticks;
  }
  // Empty unless its store was adopted just before this start.
  const std::optional<BackupAges>& backup_ages() const { return backup_ages_; }
  // Whether a restart would find it intact.
  bool is_stored_whole() const { return is_stored_whole_; }
  LogIndex saved() const { return local_.saved; }
  // Whether it leads followers that keep up, or follows a leader that it has just heard.
  bool calm() const;
  const Leader* leader() const { return leader_ ? &*leader_ : nullptr; }
  std::optional<NodeId> leader_hint() const;
  ReplicaStatus status() const;
  // What must be remembered if the replica is dropped now.
  Tombstone tombstone() const;

 private:
  struct Write {
    Term term = 0;
    LogIndex last = 0;
    bool ends_recovery = false;
    bool is_whole = false;
    LogIndex commit = 0;
  };

  struct Recovery {
    Survey survey;
    // Until there is one, the replica answers queries and nothing else.
    std::optional<Survey::Verdict> verdict;
    bool reached_floor = false;
    // The last message that came too early. Keeping it saves waiting a tick for the next.
    std::optional<std::pair<NodeId, Message>> held;
    // The voters whose whole logs can't be of one history with this one, and their epochs.
    std::map<NodeId, std::uint64_t> against;
    std::map<NodeId, Report> rivals;  // Those among them that contradict it outright.
    // The last commits of those that have asked it from later memberships.
    std::map<NodeId, Position> strangers;
    bool is_of_copy = false;
    std::int64_t ticks_of_two_ages = 0;
    std::optional<std::int64_t> ticks_since_loss_was_heard_of;
  };

  // A voter has restarted since this replica caught up, and has yet to show that it has `commit`.
  struct Restart {
    Position commit;
    bool contradicts = false;
  };

  struct Campaign {
    Round round = 0;
    bool pre_vote = true;
    std::map<NodeId, Stamp> supporters;  // Those that granted the pre-vote.
    std::map<NodeId, bool> votes;
    int ticks = 0;
    bool after_loss = false;  // So said one of the supporters.
  };

  // What holds only within one term.
  struct Following {
    std::optional<NodeId> leader;
    bool leader_resigned = false;
    Round round = 0;
    LogIndex commit = 0;  // The leader's, which may arrive before the entries do.
    LogIndex received = 0;
    bool reply_due = false;
    bool reply_due_at_tick = false;
    Chunk incoming;  // The transfer under way, whose bytes so far are in `chunks`.
    Payload chunks;

    std::optional<NodeId> voted_for;
    std::optional<Round> vote_owed;  // Granted, and sent once the term is saved.
  };

  // raft.cpp
  void send(NodeId to, Message::Body body);
  void enter_term(Term term);
  void hear_leader(NodeId from);
  void on(NodeId from, Append& append);
  std::optional<Snapshot> on(NodeId from, Chunk& chunk);
  void reply_to_leader(NodeId leader, std::optional<Rejection> rejection = {});
  bool is_of_earlier_epoch() const;
  std::uint64_t epoch_of_commit() const;
  std::uint64_t era_of_commit() const { return local_.entries.lineage().token_at(local_.commit); }
  void truncate_after(LogIndex index);
  void forget_saved_after(LogIndex index);
  void settle();
  Status check_leading() const;
  Result<LogIndex> append_as_leader(Entry entry);
  Result<LogIndex> step_aside();
  Snapshot snapshot_of(Buffer state) const;
  Update begin_write(LogIndex kept);
  bool holds_update() const;
  // Only an entry that is known to be committed can prove that its group has lost it.
  bool holds_commit() const { return written_commit_ < local_.commit && local_.can_write; }

  // raft_election.cpp
  void tick_election();
  bool loyal() const;
  int rank() const;
  void begin_pre_vote();
  void ask_for_votes();
  void count_votes();
  Term next_epoch();
  Entry first_entry() const;
  bool may_have_lost_beyond(Position last) const;
  void on_pre_vote(NodeId from, Term term, const VoteRequest& request);
  void on_vote(NodeId from, Term term, const VoteRequest& request);
  void on(NodeId from, const VoteReply& reply);
  void on(NodeId from, const Resignation& resignation);
  void send_owed_vote();
  void resign(const Resignation& resignation);

  // raft_recovery.cpp
  Report report(Incarnation asker) const;
  Position latest_of_strangers() const;
  bool is_stranger_ahead(NodeId node, const Excerpt& log) const;
  bool may_be_resuming() const;
  void tick_recovery();
  void ask_for_reports();
  void ask_for_report(NodeId node);
  void note_incarnation(NodeId node, Incarnation incarnation);
  bool admit(NodeId from, const Message& message);
  void on(NodeId from, const Unheard& unheard);
  void on(NodeId from, const Query& query);
  void on_report(NodeId from, Term term, Report report);
  void hold_back(NodeId from, Message message);
  void review_survey();
  void check_floor();
  void check_repair();
  void end_recovery();
  // The least log that a candidate needs for this replica's vote.
  Position standard() const;
  // What it tells its peers, and its own next incarnation.
  Condition shown_condition() const;

  // raft_history.cpp
  bool is_contradicted_by(const Report& report) const;
  bool has_missed_loss_in(const Excerpt& log) const;
  bool awaits_rest_of_disk(const Report& report);
  bool contradicts(const Excerpt& log) const;
  bool lacks_data_of(const Excerpt& log) const;
  bool would_lose_writes_to(const Snapshot& snapshot) const;
  void note_if_astray();
  bool weigh_against_log(NodeId from, const Report& report);
  bool is_overruled_by(const Membership& members) const;
  void set_proof(Sign proof);
  bool have_most_restarted() const;
  void question_restarted();
  void hear_restarted(NodeId from, const Report& report);
  bool must_vet(NodeId from, const Message& message) const;
  void question_stranger(NodeId node);
  void hear_stranger(NodeId from, const Report& report);

  const HostOptions& options_;
  std::function<bool()> lacks_data_ = [] { return false; };
  Incarnation incarnation_;
  std::minstd_rand random_;
  Stamp stamp_;
  Round campaigns_;
  std::map<NodeId, Incarnation> incarnations_;
  Incarnations heard_;
  std::set<NodeId> introduced_to_;  // Those with which this incarnation has exchanged a report.

  Leader::Local local_;
  Condition condition_;
  Condition condition_at_start_ = condition_;  // Before it has caught up with anything.
  bool is_stored_whole_ = condition_ == Condition::kIntact;
  LogIndex checkpoint_at_start_ = local_.entries.base().index;
  // The floor of a replica that was not intact, from when it is reached until it has been applied.
  std::optional<Position> unapplied_floor_;
  storage::Origin origin_;
  std::optional<Tombstone> tombstone_;
  Term saved_term_;
  std::uint64_t written_era_;  // Of the last commit that was taken for the log.
  LogIndex written_;           // The entries after this have not been taken for the log.
  LogIndex written_commit_ = local_.commit;
  LogIndex saved_commit_ = local_.commit;
  LogIndex commit_at_last_hurry_ = 0;
  bool update_due_ = false;
  bool needs_checkpoint_;
  std::deque<Write> writes_;

  Sign proof_;
  bool is_disk_written_off_ = false;
  Sign undone_loss_ = 0;  // Set once a log that was written off has resumed with no loss accepted.
  // Replicas that start together find the same rollback, which must cast its doubt only once.
  Sign next_sign_;
  std::optional<Recovery> recovery_;
  std::map<NodeId, Restart> restarted_;
  // The strangers that would lead it, each with the incarnation whose log agrees with its own, or
  // 0.
  std::map<NodeId, Incarnation> vetted_;
  Term term_at_start_ = 0;  // The highest that any reporter had when the replica first knew enough.
  bool have_all_restarted_ = false;  // For the cause of an era that this replica begins.
  std::optional<BackupAges> backup_ages_;
  LogIndex floor_at_start_ = 0;  // No later entry was committed before this incarnation began.
  // Set from an accepted loss until this replica leads, or has a commit of its leader's term.
  std::optional<Position> lost_after_;
  std::int64_t ticks_since_voter_started_ = 0;
  Following following_;
  std::optional<Campaign> campaign_;
  std::optional<Leader> leader_;
  std::optional<NodeId> last_leader_;
  int silent_ticks_ = 0;  // Since it last heard a leader or voted.
  int failed_campaigns_ = 0;

  Outbox outbox_;
};

}  // namespace tarn::replication
