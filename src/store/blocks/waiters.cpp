#include "store/blocks/waiters.hpp"

#include <algorithm>
#include <utility>

namespace tarn::blocks {
namespace {

// For a writer that is expected, or that waited at the last leader, to be heard from again.
constexpr Duration kTimeToReturn = std::chrono::seconds(1);

bool is_brief_lock(const Access& access) {
  return !access.to_lock.empty() && access.call->group == kBriefLock;
}

bool needs(const Access& access, ArrayId array) {
  return access.footprint.writes.contains(array) || std::ranges::count(access.to_lock, array) > 0;
}

}  // namespace

Status rights_have_changed() {
  return {Code::kNotLeader, "rights have changed while the request waited"};
}

void Waiters::notice_rights() {
  const std::uint64_t version = options_.rights_version();
  if (std::exchange(rights_version_, version) != version) fail_all(rights_have_changed());
}

bool Waiters::is_stopped(const Access& access, bool by_brief_lock) const {
  return std::ranges::any_of(state_.locks().holders(), [&](const auto& item) {
    const auto& [array, holder] = item;
    return (holder.group == kBriefLock) == by_brief_lock && holder != access.call &&
           holder != access.locks && needs(access, array);
  });
}

// A writer that also waits for another's lock may do so for hours, and holds nobody back.
bool Waiters::must_let_writers_pass(const Access& brief) const {
  return std::ranges::any_of(brief.to_lock, [&](ArrayId array) {
    if (state_.locks().holders().contains(array)) return false;
    return scheduler_.now() < no_brief_locks_until_ ||
           (writers_expected_until_.contains(array) && !excepted_until_.contains(*brief.call)) ||
           std::ranges::any_of(owed_, [&](const auto& item) {
             return needs(item.second, array) && !is_stopped(item.second, false);
           });
  });
}

// A write that has had its wait may still be loading its block. A lock that got in first would
// make it wait again, for the readers of the locker's other arrays. And while an older reader lets
// writes pass, the lock does too, or locks and writes by turns could keep the reader out for ever.
bool Waiters::would_overtake(std::uint64_t number, const Access& access) const {
  if (access.to_lock.empty() || owed_.empty()) return false;
  const bool follows_reader =
      std::any_of(waiters_.begin(), waiters_.lower_bound(number),
                  [](const auto& item) { return is_brief_lock(item.second.access); });
  return std::ranges::any_of(owed_, [&](const auto& item) {
    const auto is_written = [&](ArrayId array) {
      return item.second.footprint.writes.contains(array);
    };
    return (follows_reader || (item.first < number && !waiters_.contains(item.first))) &&
           std::ranges::any_of(access.to_lock, is_written) && !state_.locks().stop(item.second);
  });
}

Obstacle Waiters::examine(std::uint64_t number, const Access& access) {
  const Obstacle obstacle = obstacle_to(number, access);
  if (is_brief_lock(access))
    return obstacle == Obstacle::kNone && must_let_writers_pass(access) ? Obstacle::kLock
                                                                        : obstacle;
  // A write behind a writer's lock may be waiting for the readers that hold up that writer.
  if (obstacle == Obstacle::kLock && (!access.footprint.writes.empty() || is_stopped(access, true)))
    owed_.try_emplace(number, access);
  return obstacle == Obstacle::kNone && would_overtake(number, access) ? Obstacle::kLock : obstacle;
}

Obstacle Waiters::obstacle_to(std::uint64_t number, const Access& access) const {
  const Obstacle obstacle = state_.obstacle_to(access);
  // A caller that holds locks has waited its turn already.
  if (obstacle != Obstacle::kNone || !access.prepares || access.locks) return obstacle;
  if (state_.transactions().is_prepared(*access.call)) return Obstacle::kNone;

  const Time long_ago = scheduler_.now() - options_.overtake_for;
  for (const auto& [older, waiter] : waiters_) {
    if (older >= number || waiter.since > long_ago) break;
    // One that waits for a lock may do so for hours, and gains nothing by holding others back.
    if (collide(waiter.access.footprint, access.footprint) && !state_.locks().stop(waiter.access)) {
      return Obstacle::kPrepared;
    }
  }
  return Obstacle::kNone;
}

void Waiters::admit(Ticket ticket, Access access, Resume resume) {
  notice_rights();
  if (ticket.rights_version != rights_version_) return resume(rights_have_changed());
  const Obstacle obstacle = examine(ticket.number, access);
  if (obstacle == Obstacle::kNone) return resume({});
  // Those behind a lock can't fill the room that its holder needs.
  const std::size_t room = options_.max_waiters * (obstacle == Obstacle::kLock ? 1 : 2);
  if (waiters_.size() >= room)
    return resume(fault(Code::kBusy, Reason::kNoRoomToWait,
                        "too many requests are waiting for a lock or a commit"));
  waiters_.emplace(ticket.number, Waiter{ticket.issued, std::move(access), std::move(resume)});
}

void Waiters::wake() {
  notice_rights();
  for (auto next = waiters_.begin(); next != waiters_.end();) {
    const std::uint64_t number = next->first;
    if (examine(number, next->second.access) == Obstacle::kNone) {
      waiters_.extract(next).mapped().resume({});
    }
    next = waiters_.upper_bound(number);
  }
}

void Waiters::fail(Ticket ticket, const Status& status) {
  const auto waiter = waiters_.extract(ticket.number);
  if (waiter.empty()) return;
  waiter.mapped().resume(status);
  wake();
}

void Waiters::finish(Ticket ticket) {
  if (owed_.erase(ticket.number) > 0 && !waiters_.empty()) wake();
}

std::optional<CallId> Waiters::expect_writer(ArrayId array, const std::vector<CallId>& excepted) {
  std::optional<CallId> holder;
  if (state_.locks().holders().contains(array)) holder = state_.locks().holders().at(array);
  if (holder && holder->group != kBriefLock) return std::nullopt;
  const Time until = writers_expected_until_[array] = scheduler_.now() + kTimeToReturn;
  for (const CallId& id : excepted) excepted_until_[id] = until;
  wake();
  return holder;
}

void Waiters::begin_leading() {
  const auto is_brief = [](const auto& item) { return item.second.group == kBriefLock; };
  if (std::ranges::any_of(state_.locks().holders(), is_brief))
    no_brief_locks_until_ = scheduler_.now() + kTimeToReturn;
}

void Waiters::tick() {
  notice_rights();
  const auto is_over = [this](const auto& item) { return item.second <= scheduler_.now(); };
  std::erase_if(writers_expected_until_, is_over);
  std::erase_if(excepted_until_, is_over);
  const auto is_brief = [](const auto& item) { return is_brief_lock(item.second.access); };
  if (!owed_.empty() || std::ranges::any_of(waiters_, is_brief)) wake();
}

void Waiters::fail_all(const Status& status) {
  owed_.clear();
  for (const auto& [number, waiter] : std::exchange(waiters_, {})) waiter.resume(status);
}

bool Waiters::any_wait_for(const Footprint& held) const {
  return std::ranges::any_of(
      waiters_, [&](const auto& item) { return collide(item.second.access.footprint, held); });
}

std::vector<CallId> Waiters::waiting_locks() const {
  std::vector<CallId> ids;
  for (const auto& [number, waiter] : waiters_) {
    if (!waiter.access.to_lock.empty()) ids.push_back(*waiter.access.call);
  }
  return ids;
}

}  // namespace tarn::blocks
