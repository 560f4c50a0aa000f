// How a replica finds out that its group has gone on without entries that it has committed.
#include "store/replication/excerpt.hpp"
#include "store/replication/membership.hpp"
#include "store/replication/raft.hpp"

namespace tarn::replication {

bool Raft::has_missed_loss_in(const Excerpt& log) const {
  return recovery_ && !recovery_->verdict && condition_ > Condition::kDamaged &&
         local_.commit > 0 && epoch_of(log.commit.term) > epoch_of_commit();
}

// The disk's other replicas are comparing their logs too, and the host tells of that at its ticks.
bool Raft::awaits_rest_of_disk(const Report& report) {
  constexpr int kTicksToCompare = 3;
  if (!has_missed_loss_in(report.log)) return false;
  auto& ticks = recovery_->ticks_since_loss_was_heard_of;
  ticks = ticks.value_or(0);
  return *ticks < kTicksToCompare;
}

bool Raft::holds_lost_writes() const {
  const auto is_later = [this](const auto& voter) { return voter.second > epoch_of_commit(); };
  return proof_ == kWrittenOff ||
         (is_disputed() && std::ranges::any_of(recovery_->against, is_later));
}

// A child that an emptied node has borne by replaying a split has no write of its own to lose.
bool Raft::contradicts(const Excerpt& log) const {
  const Entries& entries = local_.entries;
  const bool is_only_replayed = condition_ == Condition::kDamaged &&
                                entries.last() == entries.base() && entries.base().term == 1;
  if (is_only_replayed && epoch_of(log.commit.term) > 0) return false;
  if (is_disk_written_off_ && has_missed_loss_in(log)) return true;
  return compare(entries, local_.commit, log) == Likeness::kContradictory;
}

// A disk from before a loss may hold what was given up, though its log goes no further.
bool Raft::lacks_data_of(const Excerpt& log) const {
  return log.commit.index > 0 && epoch_of(log.commit.term) < epoch_of_commit() && lacks_data_();
}

bool Raft::is_contradicted_by(const Report& report) const {
  if (report.lacks_data && condition_ > Condition::kDamaged) return true;
  if (report.condition > Condition::kDamaged && lacks_data_of(report.log)) return true;
  if (proof_ == kWrittenOff && epoch_of(report.log.commit.term) > epoch_of_commit()) return true;
  return report.contradicts || contradicts(report.log);
}

// The reports that it recovered on may have been made just before its group accepted a loss.
bool Raft::would_lose_writes_to(const Snapshot& snapshot) const {
  if (epoch_of(snapshot.position.term) <= epoch_of_commit()) return false;
  Entries theirs;
  theirs.reset(snapshot.position, {}, snapshot.lineage);
  return contradicts(excerpt_of(theirs, snapshot.position.index));
}

// Gives whether the report must be ignored, as the two logs are not of one history.
bool Raft::weigh_against_log(NodeId from, const Report& report) {
  const bool is_rival = is_contradicted_by(report);
  // Of a majority that has caught up, one has whatever was committed.
  const bool lacks_commit = report.condition == Condition::kTrusted &&
                            std::pair(epoch_of(report.log.last.term), report.log.last.index) <
                                std::pair(epoch_of_commit(), local_.commit);
  recovery_->against.erase(from);
  if (!recovery_->verdict && report.condition >= Condition::kIntact && (is_rival || lacks_commit))
    recovery_->against[from] = epoch_of(report.log.commit.term);
  recovery_->rivals.erase(from);
  if (is_rival && report.condition >= Condition::kIntact) {
    recovery_->rivals[from] = report;
    for (const NodeId voter : report.members.voters) recovery_->survey.include(voter);
  }
  return is_rival || is_astray();
}

bool Raft::is_disputed() const {
  return recovery_ && !recovery_->verdict && !recovery_->against.empty();
}

bool Raft::is_astray() const {
  if (!is_disputed()) return false;
  return most_voters(local_.entries.members(),
                     [this](NodeId node) { return recovery_->against.contains(node); }) ||
         std::ranges::any_of(recovery_->rivals, [this](const auto& rival) {
           return is_overruled_by(rival.second.members);
         });
}

Sign Raft::lost_history() const {
  if (undone_loss_ != 0) return undone_loss_;
  if (!is_disputed() || proof_ == kWrittenOff) return 0;
  if (is_proof()) return proof_;
  for (const auto& [node, report] : recovery_->rivals)
    if (report.proof != 0 && report.proof != kWrittenOff) return report.proof;
  return 0;
}

void Raft::note_if_astray() {
  if (is_proof() || !is_astray()) return;
  const auto is_new = [this](std::uint64_t epoch) {
    return epoch > 0 && epoch != epoch_of_commit() &&
           std::ranges::none_of(local_.entries.lineage().eras,
                                [epoch](const auto& era) { return era.second.epoch == epoch; });
  };
  const bool is_loss_accepted = std::ranges::any_of(
      recovery_->against, [&](const auto& voter) { return is_new(voter.second); });
  set_proof(is_loss_accepted ? kWrittenOff : next_sign_ | 1U);
}

void Raft::set_proof(Sign proof) { update_due_ |= std::exchange(proof_, proof) != proof; }

// The voters that it knows may all have left too, and then have no log to contradict this one.
bool Raft::may_yield_to(const std::vector<NodeId>& successors) {
  if (is_proof()) return false;
  if (!recovery_ || recovery_->verdict || local_.commit == 0) return true;
  Survey& survey = recovery_->survey;
  for (const NodeId node : successors) survey.include(node);
  const auto bears_it_out = [&](NodeId node) {
    const Report* report = survey.report_of(node);
    return report != nullptr && report->condition == Condition::kTrusted;
  };
  return !is_disputed() && (successors.empty() || std::ranges::any_of(successors, bears_it_out));
}

// The voters of a history that was left behind may have no log, or not exist. So a majority of
// other members prevails too. Those may be the ones that are astray, so no voter must be left that
// could bear this log out.
bool Raft::is_overruled_by(const Membership& members) const {
  const auto& rivals = recovery_->rivals;
  const auto is_rival = [&](NodeId node) {
    return rivals.contains(node) && rivals.at(node).members == members;
  };
  const auto is_no_witness = [&](NodeId voter) {
    if (voter == local_.self || rivals.contains(voter)) return true;
    const Report* report = recovery_->survey.report_of(voter);
    return report != nullptr && report->last == Position{};
  };
  return most_voters(members, is_rival) &&
         std::ranges::all_of(local_.entries.members().voters, is_no_witness);
}

// They may have been rolled back, and resumed while this replica was paused or cut off.
bool Raft::have_most_restarted() const {
  return most_voters(local_.entries.members(),
                     [this](NodeId node) { return restarted_.contains(node); });
}

void Raft::question_restarted() {
  if (!have_most_restarted()) return;
  for (const auto& [node, restart] : restarted_)
    send(node, Query{incarnation_, false, excerpt_of(local_.entries, local_.commit)});
}

void Raft::hear_restarted(NodeId from, const Report& report) {
  const auto restart = restarted_.find(from);
  if (restart == restarted_.end()) return;
  const auto reach = [](Position commit) { return std::pair(epoch_of(commit.term), commit.index); };
  restart->second.contradicts = is_contradicted_by(report);
  if (!restart->second.contradicts && report.condition == Condition::kTrusted &&
      reach(report.log.commit) >= reach(restart->second.commit))
    restarted_.erase(restart);
  if (most_voters(local_.entries.members(), [this](NodeId node) {
        return restarted_.contains(node) && restarted_.at(node).contradicts;
      }))
    recover_again(from);
}

bool Raft::knows(NodeId node) const {
  const auto has_it = [node](const Membership& members) {
    return contains(members.voters, node) || contains(members.learners, node);
  };
  return has_it(local_.entries.members()) || (recovery_ && has_it(recovery_->survey.members()));
}

// It has either joined while this replica lagged, or is of a history that a rollback has lost.
bool Raft::must_vet(NodeId from, const Message& message) const {
  const Message::Body& body = message.body;
  const bool would_lead =
      std::holds_alternative<Append>(body) || std::holds_alternative<Chunk>(body) ||
      std::holds_alternative<VoteRequest>(body) || std::holds_alternative<Resignation>(body);
  return would_lead && local_.commit > 0 && !knows(from) &&
         !(vetted_.contains(from) && vetted_.at(from) == message.sender);
}

// Two histories differ only once each has a commit of its own.
void Raft::question_stranger(NodeId node) {
  if (may_be_resuming()) return;
  vetted_.try_emplace(node);
  send(node, Query{incarnation_, false, excerpt_of(local_.entries, local_.commit)});
}

// One of another history is made to recover, which it can't without this replica. So it stops
// leading.
void Raft::hear_stranger(NodeId from, const Report& report) {
  if (!vetted_.contains(from)) return;
  if (is_contradicted_by(report) && epoch_of(report.log.last.term) <= epoch_of_commit()) {
    vetted_.erase(from);
    send(from, Unheard{report.reporter, true});
  } else {
    vetted_[from] = report.reporter;
  }
}

}  // namespace tarn::replication
