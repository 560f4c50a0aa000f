#include "store/replication/excerpt.hpp"
#include "store/replication/membership.hpp"
#include "store/replication/raft.hpp"

namespace tarn::replication {
namespace {

constexpr int kTicksToResume = 40;

}  // namespace

Report Raft::report(Incarnation asker) const {
  // A learner can't be elected, so a floor at its uncommitted entries might never be reached.
  const Entries& entries = local_.entries;
  const bool votes = contains(entries.members().voters, local_.self);
  const LogIndex last = votes ? entries.last().index : local_.commit;
  return {asker,
          incarnation_,
          shown_condition(),
          entries.position(last),
          entries.members_at(last),
          std::max(tombstone_ ? tombstone_->last : Position{}, latest_of_strangers()),
          {.commit = entries.position(local_.commit)},
          false,
          proof_};
}

// Until an epoch records an accepted loss, the damage is the only sign of it.
Condition Raft::shown_condition() const {
  return lost_after_ && condition_at_start_ < Condition::kIntact ? condition_at_start_ : condition_;
}

Position Raft::latest_of_strangers() const {
  Position latest;
  if (!recovery_ || recovery_->reached_floor) return latest;
  for (const auto& [node, last] : recovery_->strangers) latest = std::max(latest, last);
  return latest;
}

bool Raft::is_stranger_ahead(NodeId node, const Excerpt& log) const {
  const Membership& members = recovery_ ? recovery_->survey.members() : local_.entries.members();
  return log.last > local_.entries.last() && !contains(members.voters, node) &&
         !contains(members.learners, node);
}

// Whether its voters may be resuming on its reports, and have yet to show that by a commit.
bool Raft::may_be_resuming() const {
  if (ticks_since_voter_started_ >= kTicksToResume) return false;
  if (!recovery_ || recovery_->verdict)
    return local_.entries.position(local_.commit).term <= term_at_start_;
  return most_voters(local_.entries.members(),
                     [this](NodeId node) { return incarnations_.contains(node); });
}

Tombstone Raft::tombstone() const {
  const Entries& entries = local_.entries;
  if (tombstone_ && tombstone_->last_for(excerpt_of(entries, local_.commit)) > entries.last())
    return *tombstone_;
  return {entries.last(),
          {entries.position(local_.commit), entries.lineage().through(local_.commit)}};
}

void Raft::tick_recovery() {
  note_if_astray();
  if (auto& ticks = recovery_->ticks_since_loss_was_heard_of) ++*ticks;
  recovery_->survey.age_reports();
  recovery_->survey.record(local_.self, local_.term, report(incarnation_));
  const Survey& survey = recovery_->survey;
  const bool differ =
      !recovery_->verdict && survey.are_all_waiting() && !survey.older_backups().empty();
  recovery_->ticks_of_two_ages = differ ? recovery_->ticks_of_two_ages + 1 : 0;
  ask_for_reports();
}

// It goes on asking after the verdict: the floor may be an entry that its only holder then loses.
void Raft::ask_for_reports() {
  if (recovery_->reached_floor) return;
  for (const NodeId node : recovery_->survey.nodes_to_ask()) {
    if (node != local_.self) ask_for_report(node);
  }
}

void Raft::ask_for_report(NodeId node) {
  send(node, Query{incarnation_, contains(recovery_->survey.members().voters, node),
                   excerpt_of(local_.entries, local_.commit)});
}

void Raft::note_incarnation(NodeId node, Incarnation incarnation) {
  const auto [known, added] = incarnations_.try_emplace(node, incarnation);
  if (!added && std::exchange(known->second, incarnation) == incarnation) return;
  ++stamp_;
  if (!contains(local_.entries.members().voters, node)) return;
  ticks_since_voter_started_ = 0;
  if (recovery_) return;
  restarted_[node] = {local_.entries.position(local_.commit)};
  question_restarted();
}

bool Raft::admit(NodeId from, const Message& message) {
  const auto* report = std::get_if<Report>(&message.body);
  const bool introduces = report != nullptr ? report->asker == incarnation_
                                            : std::holds_alternative<Query>(message.body);
  if (!heard_.admit(from, message.sender, introduces)) return false;
  if (introduces) introduced_to_.insert(from);
  return true;
}

// Another process may have made promises in this replica's name, so it recovers as after a restart.
// A peer that missed its first queries only needs one.
void Raft::on(NodeId from, const Unheard& unheard) {
  if (unheard.incarnation != incarnation_) return;
  if (!unheard.is_displaced && !introduced_to_.contains(from))
    return send(from, Query{incarnation_, false, excerpt_of(local_.entries, local_.commit)});
  recover_again(from);
}

void Raft::recover_again(NodeId peer) {
  incarnation_ = incarnation_ * random_() + random_();
  restarted_.clear();
  if (is_stored_whole_) condition_at_start_ = Condition::kIntact;
  stamp_ = next_sign_ = incarnation_;
  introduced_to_.clear();
  outbox_.clear();
  enter_term(local_.term);
  condition_ = std::min(condition_, Condition::kIntact);
  for (Write& write : writes_) write.ends_recovery = false;
  recovery_ = Recovery{};
  recovery_->survey.include(peer);
  review_survey();
  ask_for_reports();
}

void Raft::on(NodeId from, const Query& query) {
  const bool is_rival = contradicts(query.log);
  // Its reports must not let both its own voters and later members resume, each on their own log.
  if (!is_rival && is_stranger_ahead(from, query.log)) {
    if (may_be_resuming()) return;
    if (recovery_ && !recovery_->verdict) {
      recovery_->strangers[from] = query.log.commit;
      recovery_->survey.include(from);
    }
  }
  const Stamp before = stamp_;
  note_incarnation(from, query.asker);
  Report answer = report(query.asker);
  answer.log = excerpt_of(local_.entries, local_.commit);
  answer.contradicts = is_rival;
  if (backup_ages_) answer.backup = backup_ages_->own_for(from);
  answer.lacks_data = lacks_data_of(query.log);
  answer.dropped =
      std::max(tombstone_ ? tombstone_->last_for(query.log) : Position{}, latest_of_strangers());
  send(from, std::move(answer));
  if (recovery_ && recovery_->survey.members().voters.empty()) recovery_->survey.include(from);
  // The peer's replica has been born since it reported, and a tick is long to wait for that news.
  if (const Report* known = recovery_ ? recovery_->survey.report_of(from) : nullptr;
      known != nullptr && stamp_ == before && known->last == Position{} &&
      known->log.last == Position{} && query.log.commit != Position{} && !recovery_->verdict &&
      !recovery_->against.contains(from) && local_.entries.last() == query.log.last &&
      local_.term == 1)
    ask_for_report(from);
  // The peer has just started, so it missed this replica's last query or heartbeat.
  if (stamp_ == before) return;
  if (recovery_) ask_for_report(from);
  if (leader_) leader_->request_round();
}

void Raft::on_report(NodeId from, Term term, Report report) {
  if (report.asker != incarnation_) return;
  if (backup_ages_ && report.backup) backup_ages_->hear(from, *report.backup);
  hear_stranger(from, report);
  if (!recovery_) return hear_restarted(from, report);
  if (recovery_->reached_floor) return;
  // Its query is on the way, and a change of stamp then could spoil the first election.
  note_incarnation(from, report.reporter);
  Survey& survey = recovery_->survey;
  const bool is_ignored = weigh_against_log(from, report) && (is_proof() || !survey.accepts_loss());
  if (const auto known = recovery_->strangers.find(from); known != recovery_->strangers.end())
    known->second = is_ignored ? Position{} : report.log.commit;
  if (is_ignored || awaits_rest_of_disk(report)) return;
  const std::set<NodeId> asked = survey.nodes_to_ask();
  survey.record(from, term, std::move(report));
  for (const NodeId node : survey.nodes_to_ask()) {
    if (node != from && !asked.contains(node)) ask_for_report(node);
  }
  review_survey();
}

void Raft::hold_back(NodeId from, Message message) {
  // A later member that never stopped sends no query, and must be treated as one that does.
  if (must_vet(from, message)) {
    if (may_be_resuming()) return;
    recovery_->strangers.try_emplace(from);
  }
  if (!recovery_->survey.nodes_to_ask().contains(from)) ask_for_report(from);
  recovery_->survey.include(from);
  if (!std::holds_alternative<Chunk>(message.body)) recovery_->held = {from, std::move(message)};
}

void Raft::review_survey() {
  Recovery& recovery = *recovery_;
  recovery.survey.record(local_.self, local_.term, report(incarnation_));
  const auto verdict = recovery.survey.verdict();
  if (!verdict) return;
  // Each verdict is enough by itself.
  if (recovery.verdict && verdict->floor >= recovery.verdict->floor) return check_floor();
  if (verdict->after_loss) lost_after_ = verdict->floor;
  if (std::exchange(recovery.verdict, verdict)) return check_floor();
  term_at_start_ = verdict->term;
  have_all_restarted_ = verdict->is_of_all;
  enter_term(verdict->term);
  check_floor();
  if (auto held = std::exchange(recovery.held, std::nullopt)) {
    receive(held->first, std::move(held->second));
  }
}

void Raft::check_floor() {
  Recovery& recovery = *recovery_;
  if (recovery.reached_floor || !recovery.verdict) return;
  if (local_.entries.last() < recovery.verdict->floor) return;
  recovery.reached_floor = update_due_ = true;
  // Its group is back in the history that was given up, and has lost what was written since.
  if (proof_ == kWrittenOff && !recovery.verdict->after_loss) undone_loss_ = next_sign_ | 1U;
  set_proof(0);
  if (condition_ < Condition::kIntact) unapplied_floor_ = recovery.verdict->floor;
  condition_ = std::max(condition_, Condition::kIntact);
}

void Raft::check_repair() {
  const Position commit = local_.entries.position(local_.commit);
  if (unapplied_floor_ && commit >= *unapplied_floor_) {
    unapplied_floor_.reset();
    update_due_ = true;
  }
  if (lost_after_ && following_.leader && commit.term == local_.term) {
    lost_after_.reset();
    update_due_ = true;
  }
}

void Raft::end_recovery() {
  const bool best = recovery_->verdict && recovery_->verdict->best == local_.self;
  floor_at_start_ =
      recovery_->verdict ? recovery_->verdict->floor.index : local_.entries.last().index;
  recovery_.reset();
  condition_ = Condition::kTrusted;
  if (loyal()) return;
  // A pre-vote is harmless if there is a leader after all.
  silent_ticks_ = options_.election_ticks - 2;
  if (best) begin_pre_vote();
}

Position Raft::standard() const {
  const Position last = local_.entries.last();
  if (!recovery_ || !recovery_->verdict || recovery_->reached_floor) return last;
  return std::max(last, recovery_->verdict->floor);
}

void Raft::assume_voters(std::vector<NodeId> voters, bool whole) {
  if (!recovery_ || local_.entries.last().index > 0 || (whole && tombstone_)) return;
  local_.entries.reset({}, {.voters = std::move(voters)});
  if (whole) condition_at_start_ = condition_ = std::max(condition_, Condition::kIntact);
  needs_checkpoint_ = true;
  review_survey();
  ask_for_reports();
}

void Raft::expect_birth() {
  if (condition_ < Condition::kIntact && local_.entries.members().voters.empty())
    assume_voters({}, true);
}

void Raft::assume_birth(const Birth& birth, Condition condition) {
  const Position base = birth.state.empty() ? Position{} : Position{1, birth.index};
  if (local_.term < base.term) enter_term(base.term);
  local_.entries.reset(base, birth.members);
  local_.commit = base.index;
  condition_at_start_ = std::max(condition_at_start_, condition);
  condition_ = std::max(condition_, condition);
  needs_checkpoint_ = true;
  review_survey();
  ask_for_reports();
}

// A group that came into being during this incarnation has had no promise from an earlier one. So
// its replica need not hear from all the others, and a split goes on while a voter is down.
Condition Raft::condition_of_birth_at(LogIndex index) const {
  if (caught_up() && index > floor_at_start_) return Condition::kTrusted;
  // The child was saved before that checkpoint, so only its own records can speak for it.
  if (index <= checkpoint_at_start_) return Condition::kDamaged;
  return std::min(condition_at_start_, Condition::kIntact);
}

// No leader made this entry, so it needs an epoch of its own to be taken for no other.
void Raft::replace_voters(std::vector<NodeId> voters) {
  if (loyal() || local_.entries.members().voters == voters) return;
  enter_term(next_epoch());
  local_.entries.append(
      {local_.term, NewEra{{.voters = std::move(voters)}, incarnation_ + local_.term}});
  if (!recovery_) return;
  review_survey();
  ask_for_reports();
}

bool Raft::force_recovery(bool accept_loss) {
  if (!recovery_ || recovery_->reached_floor || is_astray()) return false;
  const bool was_awaited = recovery_->survey.would_vouching_suffice();
  recovery_->survey.vouch();
  // Most voters may be unborn, and their empty logs must not then pass for the group's.
  const bool vouched = condition_ == Condition::kIntact &&
                       !local_.entries.members().voters.empty() &&
                       recovery_->survey.older_backups().empty();
  if (vouched) condition_ = Condition::kTrusted;
  if (accept_loss) recovery_->survey.accept_loss();
  review_survey();
  ask_for_reports();
  return vouched || was_awaited || accept_loss;
}

}  // namespace tarn::replication
