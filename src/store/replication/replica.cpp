#include "store/replication/replica.hpp"

#include <spdlog/spdlog.h>

namespace tarn::replication {

Replica::Replica(GroupId group, NodeId self, const HostOptions& options, std::uint64_t seed,
                 Stored stored, std::unique_ptr<StateMachine> machine)
    : group_(group),
      self_(self),
      applied_(stored.entries.base().index),
      raft_(self, options, seed, std::move(stored)),
      machine_(std::move(machine)) {
  raft_.set_lacks_data([this] { return machine_->lacks_data(); });
}

ReplicaStatus Replica::status() const {
  ReplicaStatus status = raft_.status();
  status.group = group_;
  status.applied_index = applied_;
  return status;
}

void Replica::receive(NodeId from, Message message) {
  const auto snapshot = raft_.receive(from, std::move(message));
  if (!snapshot) return;
  note_lost_leadership();
  const Status status = machine_->restore(snapshot->position.index, snapshot->state);
  if (!status.ok()) {
    return spdlog::error("{} can't use the snapshot from node {}: {}", name_of(group_),
                         number(from), status.message);
  }
  applied_ = snapshot->position.index;
  raft_.install(*snapshot);
}

std::vector<Birth> Replica::take_births() {
  std::vector<Birth> births = machine_->take_births();
  const LogIndex before = std::exchange(born_through_, applied_);
  std::erase_if(births, [before](const Birth& birth) { return birth.index <= before; });
  return births;
}

void Replica::be_born(const Birth& birth, Condition condition) {
  if (raft_.caught_up() || raft_.entries().last().index > 0) return;
  if (!birth.state.empty()) {
    const Status status = machine_->restore(birth.index, birth.state);
    if (!status.ok()) return spdlog::error("{} can't begin: {}", name_of(group_), status.message);
    applied_ = birth.index;
  }
  raft_.assume_birth(birth, condition);
}

template <class T>
void Replica::answer(Done<T> done, Result<T> result) {
  answers_.emplace_back(
      [done = std::move(done), result = std::move(result)]() mutable { done(std::move(result)); });
}

void Replica::await_entry(Result<LogIndex> index, Done<Buffer> done) {
  if (!index.ok()) return answer<Buffer>(std::move(done), index.status());
  proposals_.push_back({raft_.term(), *index, std::move(done)});
}

void Replica::await_round(Result<Round> round, Done<LogIndex> done) {
  if (!round.ok()) return answer<LogIndex>(std::move(done), round.status());
  reads_.push_back({raft_.term(), *round, std::move(done)});
}

void Replica::await_handover(const Status& begun, Done<> done) {
  if (!begun.ok()) return answer<Nothing>(std::move(done), begun);
  handovers_.push_back({raft_.term(), 0, std::move(done)});
}

void Replica::await_applied(LogIndex index, Time deadline, Done<> done) {
  applied_waiters_.emplace(index, AppliedWaiter{deadline, std::move(done)});
  first_deadline_ = std::min(first_deadline_, deadline);
}

void Replica::await_saved(LogIndex index, Time deadline, Done<> done) {
  applied_waiters_.emplace(index, AppliedWaiter{deadline, std::move(done), true});
  first_deadline_ = std::min(first_deadline_, deadline);
}

Replica::Effects Replica::advance(Time now) {
  note_lost_leadership();
  apply_committed();

  Effects effects;
  if (std::exchange(checkpoint_wanted_, false) || raft_.needs_checkpoint()) {
    effects.record = raft_.take_checkpoint(save());
  } else if (auto update = raft_.take_update()) {
    effects.record = std::move(*update);
  }
  if (raft_.leader() != nullptr && raft_.leader()->wants_snapshot()) raft_.offer_snapshot(save());
  effects.messages = raft_.take_messages();
  raft_.trim();

  fail_proposals(raft_.leader() == nullptr || !raft_.leader()->majority_can_write());
  answer_reads();
  answer_handovers();
  answer_applied_waiters(now);
  effects.answers = std::exchange(answers_, {});
  return effects;
}

Buffer Replica::save() const {
  TARN_CHECK(applied_ == raft_.commit());
  return applied_ == 0 ? Buffer() : flatten(machine_->save());
}

void Replica::note_lost_leadership() {
  if (!leading_ || leads_in(*leading_)) return;
  leading_.reset();
  spdlog::debug("node {} no longer leads {}", number(self_), name_of(group_));
  machine_->on_leadership(false);
}

void Replica::apply_committed() {
  while (applied_ < raft_.commit()) {
    // A copy, as the state machine may propose.
    const Entry entry = raft_.entries().at(++applied_);
    const auto* command = std::get_if<Buffer>(&entry.content);
    if (const auto* era = std::get_if<NewEra>(&entry.content))
      machine_->begin_era(applied_, era->token);
    Buffer result = command != nullptr ? machine_->apply(applied_, *command) : Buffer();
    if (!proposals_.empty() && proposals_.front().term < entry.term) fail_proposals(false);
    if (!proposals_.empty() && proposals_.front().awaited == applied_ &&
        proposals_.front().term == entry.term) {
      answer<Buffer>(std::move(proposals_.front().done), std::move(result));
      proposals_.pop_front();
    }
  }
  if (!leading_ && raft_.leader() != nullptr && raft_.leader()->established()) {
    leading_ = raft_.term();
    spdlog::debug("node {} leads {} in term {}", number(self_), name_of(group_), raft_.term());
    machine_->on_leadership(true);
    apply_committed();
  }
}

Status Replica::lost(const char* what) const {
  return fault(Code::kNotLeader, "node {} {} {}. Ask another replica", number(self_), what,
               name_of(group_));
}

void Replica::fail_proposals(bool all) {
  while (!proposals_.empty() && (all || !leads_in(proposals_.front().term))) {
    answer<Buffer>(
        std::move(proposals_.front().done),
        fault(Code::kUnreachable, "node {} lost its majority in {}. The write may yet take effect",
              number(self_), name_of(group_)));
    proposals_.pop_front();
  }
}

// All that is committed has been applied, so a read needs only its round.
void Replica::answer_reads() {
  if (reads_.empty()) return;
  const Round confirmed = leading_ && leads_in(*leading_) ? raft_.leader()->confirmed_round() : 0;
  for (; !reads_.empty(); reads_.pop_front()) {
    Waiter<LogIndex>& read = reads_.front();
    if (!leads_in(read.term)) {
      answer<LogIndex>(std::move(read.done), lost("stopped leading"));
    } else if (read.awaited <= confirmed) {
      answer<LogIndex>(std::move(read.done), applied_);
    } else {
      break;
    }
  }
}

void Replica::answer_handovers() {
  std::erase_if(handovers_, [this](const Waiter<Nothing>& handover) {
    if (!leads_in(handover.term)) {
      answer<Nothing>(handover.done, Nothing{});
    } else if (!raft_.leader()->successor()) {
      answer<Nothing>(handover.done, fault(Code::kBusy, "the successor did not catch up in time"));
    } else {
      return false;
    }
    return true;
  });
}

void Replica::answer_applied_waiters(Time now) {
  auto next = applied_waiters_.begin();
  while (raft_.caught_up() && next != applied_waiters_.end() && next->first <= applied_) {
    if (next->second.needs_saved && (next->first > raft_.saved() || !raft_.is_stored_whole())) {
      ++next;
      continue;
    }
    answer<Nothing>(std::move(next->second.done), Nothing{});
    next = applied_waiters_.erase(next);
  }
  if (now < first_deadline_) return;
  first_deadline_ = Time::max();
  std::erase_if(applied_waiters_, [&](const auto& item) {
    const AppliedWaiter& waiter = item.second;
    if (waiter.deadline > now) {
      first_deadline_ = std::min(first_deadline_, waiter.deadline);
      return false;
    }
    answer<Nothing>(waiter.done, lost("has not caught up with"));
    return true;
  });
}

std::vector<Task> Replica::abandon() {
  if (std::exchange(leading_, std::nullopt)) machine_->on_leadership(false);
  fail_proposals(true);
  for (auto& read : reads_) answer<LogIndex>(std::move(read.done), lost("has left"));
  for (auto& handover : handovers_) answer<Nothing>(std::move(handover.done), Nothing{});
  for (auto& [index, waiter] : applied_waiters_) {
    answer<Nothing>(std::move(waiter.done), lost("has left"));
  }
  return std::exchange(answers_, {});
}

}  // namespace tarn::replication
