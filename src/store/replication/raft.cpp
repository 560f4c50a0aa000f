#include "store/replication/raft.hpp"

#include "store/replication/membership.hpp"

namespace tarn::replication {

Raft::Raft(NodeId self, const HostOptions& options, std::uint64_t seed, Stored stored)
    : options_(options),
      incarnation_(seed),
      random_(static_cast<std::uint32_t>(seed)),
      stamp_(seed),
      campaigns_(seed),
      local_{self, stored.term, std::move(stored.entries), stored.commit},
      condition_(stored.condition),
      origin_(stored.origin),
      tombstone_(stored.tombstone),
      saved_term_(stored.term),
      written_era_(era_of_commit()),
      written_(local_.entries.last().index),
      needs_checkpoint_(stored.needs_checkpoint),
      proof_(stored.proof),
      next_sign_(stored.run),
      recovery_(Recovery{.survey = Survey(stored.is_adopted),
                         .is_of_copy = condition_ == Condition::kCopied}) {
  local_.saved = written_;
  if (stored.is_adopted) backup_ages_.emplace(self, local_.entries, local_.commit);
  review_survey();
  ask_for_reports();
}

void Raft::send(NodeId to, Message::Body body) {
  outbox_.push_back({to, {local_.term, std::move(body)}});
}

void Raft::tick() {
  following_.reply_due |= following_.reply_due_at_tick;
  ++ticks_since_voter_started_;
  recovery_ ? tick_recovery() : question_restarted();
  leader_ ? leader_->tick() : tick_election();
  settle();
}

std::optional<Snapshot> Raft::receive(NodeId from, Message message) {
  Message::Body& body = message.body;
  std::optional<Snapshot> snapshot;
  if (const auto* unheard = std::get_if<Unheard>(&body)) {
    on(from, *unheard);
  } else if (!admit(from, message)) {
    send(from, Unheard{message.sender, std::holds_alternative<Query>(body)});
  } else if (const auto* query = std::get_if<Query>(&body)) {
    on(from, *query);
  } else if (auto* report = std::get_if<Report>(&body)) {
    on_report(from, message.term, std::move(*report));
  } else if (recovery_ && !recovery_->verdict) {
    hold_back(from, std::move(message));
  } else if (must_vet(from, message)) {
    question_stranger(from);
  } else if (const auto* request = std::get_if<VoteRequest>(&body)) {
    request->stamp ? on_vote(from, message.term, *request)
                   : on_pre_vote(from, message.term, *request);
  } else {
    if (message.term > local_.term) enter_term(message.term);
    const bool current = message.term == local_.term;
    if (const auto* vote = std::get_if<VoteReply>(&body)) {
      on(from, *vote);
    } else if (!current) {
      // This tells a deposed leader of the new term.
      if (std::holds_alternative<Append>(body)) send(from, AppendReply{.round = UINT64_MAX});
    } else if (leader_) {
      if (const auto* reply = std::get_if<AppendReply>(&body)) leader_->on(from, *reply);
      if (const auto* reply = std::get_if<ChunkReply>(&body)) leader_->on(from, *reply);
    } else {
      if (auto* append = std::get_if<Append>(&body)) on(from, *append);
      if (auto* chunk = std::get_if<Chunk>(&body)) snapshot = on(from, *chunk);
      if (const auto* resignation = std::get_if<Resignation>(&body)) on(from, *resignation);
    }
  }
  settle();
  return snapshot;
}

void Raft::settle() {
  if (recovery_) check_floor();
  if (leader_) local_.commit = leader_->commit();
  if (unapplied_floor_ || lost_after_) check_repair();
  if (!leader_) return;
  if (const auto resignation = leader_->resignation()) resign(*resignation);
}

void Raft::enter_term(Term term) {
  local_.term = term;
  update_due_ = true;
  following_ = {};
  campaign_.reset();
  leader_.reset();
}

void Raft::hear_leader(NodeId from) {
  following_.leader = last_leader_ = from;
  if (following_.leader_resigned) return;
  campaign_.reset();
  silent_ticks_ = failed_campaigns_ = 0;
}

void Raft::on(NodeId from, Append& append) {
  hear_leader(from);
  (append.routine ? following_.reply_due_at_tick : following_.reply_due) |=
      append.round > following_.round;
  following_.round = std::max(following_.round, append.round);
  following_.commit = std::max(following_.commit, append.commit);

  Entries& entries = local_.entries;
  const Position previous = append.previous;
  if (is_of_earlier_epoch()) {
    if (previous == Position{} && append.entries.empty()) return;
    const bool proves_commit = previous.index > local_.commit ||
                               (previous.index == local_.commit && entries.holds(previous));
    if (!proves_commit) {
      return reply_to_leader(from, Rejection{.previous = previous.index, .diverged = true});
    }
  }
  // Entries before the base are committed, so every leader has the same.
  if (previous.index >= entries.base().index && !entries.holds(previous)) {
    if (previous.index <= local_.commit) return;
    const auto hint = entries.last_within({previous.term, previous.index - 1});
    return reply_to_leader(from, Rejection{previous.index, hint.value_or(entries.base())});
  }
  LogIndex index = previous.index;
  for (Entry& entry : append.entries) {
    if (++index < entries.base().index || entries.holds({entry.term, index})) continue;
    if (index <= local_.commit) return;
    truncate_after(index - 1);
    entries.append(std::move(entry));
  }
  if (index > following_.received) {
    following_.received = index;
    // New entries are acknowledged when they have been saved, in one reply rather than two.
    following_.reply_due |= append.entries.empty() || index <= local_.saved;
  }
  local_.commit = std::max(local_.commit, std::min(following_.commit, following_.received));
}

std::optional<Snapshot> Raft::on(NodeId from, Chunk& chunk) {
  hear_leader(from);
  if (restarted_.contains(from) && have_most_restarted()) return std::nullopt;
  if (would_lose_writes_to(chunk.part)) {
    recover_again(from);
    return std::nullopt;
  }
  const Position position = chunk.part.position;
  const bool passed = position.index <= local_.commit;
  // It may have been born with this very state since it asked. The new epoch needs its help to
  // begin.
  const bool has_it = position == local_.entries.position(local_.commit);
  if (passed && !has_it && is_of_earlier_epoch()) {
    if (epoch_of(position.term) <= epoch_of_commit()) return std::nullopt;
  } else if (passed || local_.entries.holds(position)) {
    following_.received = std::max(following_.received, position.index);
    following_.reply_due = true;
    local_.commit = std::max(local_.commit, position.index);
    return std::nullopt;
  }
  // Snapshots must not pile up behind a slow disk.
  if (local_.saved < local_.entries.base().index) return std::nullopt;
  Chunk& incoming = following_.incoming;
  if (chunk.transfer < incoming.transfer) return std::nullopt;
  if (chunk.transfer > incoming.transfer) {
    incoming = {chunk.transfer, chunk.total};
    following_.chunks.clear();
  }
  if (chunk.offset == incoming.offset) {
    incoming.offset += chunk.part.state.size();
    following_.chunks.push_back(std::move(chunk.part.state));
    if (incoming.offset >= incoming.total) {
      incoming.offset = 0;
      chunk.part.state = flatten(std::exchange(following_.chunks, {}));
      return std::move(chunk.part);
    }
  }
  send(from, ChunkReply{incoming.transfer, incoming.offset});
  return std::nullopt;
}

// Whether the group has had a loss since this replica's last commit, which may be among the lost.
bool Raft::is_of_earlier_epoch() const {
  return local_.commit > 0 && epoch_of_commit() < epoch_of(local_.term);
}

std::uint64_t Raft::epoch_of_commit() const {
  return epoch_of(local_.entries.position(local_.commit).term);
}

void Raft::install(const Snapshot& snapshot) {
  forget_saved_after(is_of_earlier_epoch() ? 0 : local_.commit);
  local_.entries.reset(snapshot.position, snapshot.members, snapshot.lineage);
  local_.commit = following_.received = snapshot.position.index;
  following_.reply_due = needs_checkpoint_ = true;
  settle();
}

void Raft::reply_to_leader(NodeId leader, std::optional<Rejection> rejection) {
  following_.reply_due = following_.reply_due_at_tick = false;
  send(leader, AppendReply{following_.round, stamp_, following_.received,
                           std::min(following_.received, local_.saved), caught_up(),
                           local_.can_write, rejection});
}

void Raft::truncate_after(LogIndex index) {
  if (index == local_.entries.last().index) return;
  local_.entries.truncate_after(index);
  forget_saved_after(index);
}

void Raft::forget_saved_after(LogIndex index) {
  local_.saved = std::min(local_.saved, index);
  following_.received = std::min(following_.received, index);
  written_ = std::min(written_, index);
  for (Write& write : writes_) write.last = std::min(write.last, index);
}

void Raft::on_saved() {
  TARN_CHECK(!writes_.empty());
  const Write write = writes_.front();
  writes_.pop_front();
  saved_term_ = write.term;
  is_stored_whole_ = write.is_whole;
  saved_commit_ = write.commit;
  local_.saved = std::max(local_.saved, write.last);
  following_.reply_due = true;
  if (write.ends_recovery && recovery_) end_recovery();
  send_owed_vote();
  if (campaign_) count_votes();
  settle();
}

Status Raft::check_leading() const {
  if (leader_ && !leader_->successor()) return {};
  return fault(Code::kNotLeader, "node {} does not lead the group. Nothing was written",
               number(local_.self));
}

Result<LogIndex> Raft::append_as_leader(Entry entry) {
  Entries& entries = local_.entries;
  if (!leader_->majority_can_write()) {
    return fault(Code::kNoSpace,
                 "most of the group's replicas can't write their logs. Nothing was written; see "
                 "`tarn status` for full or failed disks");
  }
  const LogIndex finished = std::clamp(local_.saved, entries.base().index, local_.commit);
  if (entries.bytes_between(finished, entries.last().index) >= options_.backlog_bytes) {
    return fault(Code::kBusy, "the group's replicas are too far behind. Nothing was written");
  }
  const bool changes_members = std::holds_alternative<Membership>(entry.content);
  entries.append(std::move(entry));
  if (changes_members) leader_->follow_membership();
  return entries.last().index;
}

Result<LogIndex> Raft::propose(Buffer command) {
  if (Status status = check_leading(); !status.ok()) return status;
  if (command.size() > kMaxEntryBytes) {
    return fault(Code::kLimit,
                 "a log entry of {} bytes is over the limit of {}. Nothing was written",
                 command.size(), kMaxEntryBytes);
  }
  return append_as_leader({local_.term, std::move(command)});
}

Result<LogIndex> Raft::change_membership(MembershipChange change) {
  if (Status status = check_leading(); !status.ok()) return status;
  const Entries& entries = local_.entries;
  auto members = changed(entries.members(), change);
  if (!members.ok()) return members.status();
  if (*members == entries.members()) {
    // A deposed leader's membership may be out of date, so even this needs a commit.
    return append_as_leader({local_.term, std::move(*members)});
  }
  // Each term begins with a membership, so this also waits for a commit in the leader's own term.
  if (entries.members_index() > local_.commit) {
    return fault(Code::kBusy, "another change of members is under way. Try again");
  }
  if (members->voters.size() > entries.members().voters.size() && !leader_->keeps_up(change.node)) {
    return fault(Code::kBusy, "node {} has not caught up yet. Try again", number(change.node));
  }
  if (!contains(members->voters, local_.self)) return step_aside();
  return append_as_leader({local_.term, std::move(*members)});
}

Result<LogIndex> Raft::step_aside() {
  // Otherwise its successor would hand leadership straight back.
  Membership members = local_.entries.members();
  if (members.voters.front() == local_.self) {
    std::rotate(members.voters.begin(), members.voters.begin() + 1, members.voters.end());
    if (auto index = append_as_leader({local_.term, std::move(members)}); !index.ok()) return index;
  }
  if (leader_->hand_over()) return check_leading();
  return fault(Code::kBusy, "no other voter can take over from node {} yet. Try again",
               number(local_.self));
}

Result<Round> Raft::begin_read() {
  if (!leader_) return check_leading();
  return leader_->request_round();
}

Status Raft::hand_over(NodeId to) {
  if (!leader_) return check_leading();
  if (to == local_.self || !contains(local_.entries.members().voters, to)) {
    return fault(Code::kInvalid, "node {} can't take over, as it is not another voter", number(to));
  }
  leader_->hand_over(to);
  settle();
  return {};
}

Snapshot Raft::snapshot_of(Buffer state) const {
  return {local_.entries.position(local_.commit), local_.entries.members_at(local_.commit),
          std::move(state), local_.entries.lineage().through(local_.commit)};
}

Update Raft::begin_write(LogIndex kept) {
  written_ = local_.entries.last().index;
  written_era_ = era_of_commit();
  written_commit_ = local_.commit;
  update_due_ = false;
  writes_.push_back({local_.term, written_, recovery_ && recovery_->reached_floor});
  const bool is_adopted =
      recovery_ && recovery_->survey.is_of_backups() && !recovery_->reached_floor;
  // An entry up to the floor may bear a group whose log was lost too. It would be born intact.
  const Condition stored = unapplied_floor_ ? condition_at_start_ : shown_condition();
  writes_.back().is_whole = stored >= Condition::kIntact;
  writes_.back().commit = local_.commit;
  const storage::Origin origin =
      stored == Condition::kCopied || is_adopted ? storage::Origin::kElsewhere : origin_;
  return {local_.term, stored != Condition::kDamaged, local_.commit,
          kept,        local_.entries.copy(kept + 1), {origin},
          {proof_}};
}

Record Raft::take_checkpoint(Buffer state) {
  needs_checkpoint_ = false;
  Checkpoint checkpoint{snapshot_of(std::move(state)), begin_write(local_.commit)};
  if (tombstone_) return Revival{*tombstone_, std::move(checkpoint)};
  return checkpoint;
}

// Entries that are committed already are on a majority's disks without this one.
bool Raft::holds_update() const {
  const Entries& entries = local_.entries;
  const LogIndex last = entries.last().index;
  return !update_due_ && !needs_checkpoint_ && !leader_ && !recovery_ && written_ < last &&
         last <= local_.commit && entries.bytes_between(written_, last) < options_.append_bytes;
}

void Raft::hurry() {
  // While commits keep coming, the next entries carry them to the disk.
  const bool has_paused = std::exchange(commit_at_last_hurry_, local_.commit) == local_.commit;
  if (has_paused || holds_update()) hurry_update();
  if (leader_) leader_->hurry();
}

std::optional<Update> Raft::take_update() {
  // No restart may forget that an era is committed. That tells its history from others, and lost
  // disks that return take only a snapshot of the new epoch.
  update_due_ |= written_era_ != era_of_commit();
  if (!update_due_ && (written_ == local_.entries.last().index || holds_update()))
    return std::nullopt;
  return begin_write(written_);
}

void Raft::offer_snapshot(Buffer state) { leader_->offer_snapshot(snapshot_of(std::move(state))); }

Outbox Raft::take_messages() {
  if (leader_) {
    leader_->send(outbox_);
  } else if (following_.reply_due && following_.leader) {
    reply_to_leader(*following_.leader);
  }
  for (Outgoing& outgoing : outbox_) outgoing.message.sender = incarnation_;
  return std::exchange(outbox_, {});
}

void Raft::trim() {
  Entries& entries = local_.entries;
  const LogIndex needless = leader_ ? leader_->needless_through() : local_.commit;
  while (entries.base().index < std::min(local_.commit, local_.saved)) {
    const std::size_t limit =
        entries.base().index < needless ? options_.snapshot_after_bytes : options_.backlog_bytes;
    if (entries.bytes_between(entries.base().index, local_.commit) <= limit) break;
    entries.drop_first();
  }
}

std::optional<NodeId> Raft::leader_hint() const {
  if (leader_) return leader_->successor().value_or(local_.self);
  return following_.leader_resigned || campaign_ ? std::nullopt : following_.leader;
}

ReplicaStatus Raft::status() const {
  ReplicaStatus status{.role = Role::kFollower,
                       .leader = leader_hint(),
                       .term = local_.term,
                       .last_index = local_.entries.last().index,
                       .commit_index = local_.commit,
                       .members = local_.entries.members(),
                       .last_term = local_.entries.last().term,
                       .is_whole = is_stored_whole_,
                       .is_astray = is_proof(),
                       .is_written_off = proof_ == kWrittenOff,
                       .saved_commit = saved_commit_};
  // A learner never stands for election, and so would name a dead leader for ever.
  if (!loyal() && !contains(status.members.voters, local_.self)) status.leader.reset();
  if (!status.leader) {
    for (const auto& [index, era] : local_.entries.lineage().eras)
      if (index <= local_.commit) status.eras[index] = era.token;
  }
  if (recovery_) {
    status.role = Role::kRecovering;
    status.is_copy = recovery_->is_of_copy;
    if (!recovery_->verdict) status.older_backups = recovery_->survey.older_backups();
    status.awaits_operator = !recovery_->reached_floor && !recovery_->survey.verdict() &&
                             recovery_->survey.would_vouching_suffice();
    if (!recovery_->reached_floor) status.waiting_for = recovery_->survey.waiting_for();
  } else if (leader_) {
    status.role = Role::kLeader;
    status.waiting_for = leader_->lagging();
  } else if (campaign_) {
    status.role = Role::kCandidate;
  } else if (!contains(status.members.voters, local_.self)) {
    status.role = Role::kLearner;
  }
  return status;
}

}  // namespace tarn::replication
