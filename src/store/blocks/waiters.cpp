#include "store/blocks/waiters.hpp"

#include <algorithm>
#include <utility>

#include "store/blocks/no_room_to_wait.hpp"

namespace tarn::blocks {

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
  const Obstacle obstacle = obstacle_to(ticket.number, access);
  if (obstacle == Obstacle::kNone) return resume({});
  // Those behind a lock can't fill the room that its holder needs.
  const std::size_t room = options_.max_waiters * (obstacle == Obstacle::kLock ? 1 : 2);
  if (waiters_.size() >= room) return resume(no_room_to_wait());
  waiters_.emplace(ticket.number, Waiter{ticket.issued, std::move(access), std::move(resume)});
}

void Waiters::wake() {
  for (auto next = waiters_.begin(); next != waiters_.end();) {
    const std::uint64_t number = next->first;
    if (obstacle_to(number, next->second.access) == Obstacle::kNone) {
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

void Waiters::fail_all(const Status& status) {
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
