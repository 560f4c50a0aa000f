#include "simworld/timeline.hpp"

#include <algorithm>
#include <utility>

namespace tarn::sim {

void Timeline::add(Duration delay, Task task, Owner* owner) {
  if (free_slots_.empty()) {
    free_slots_.push_back(static_cast<std::uint32_t>(tasks_.size()));
    tasks_.emplace_back();
  }
  const std::uint32_t slot = free_slots_.back();
  free_slots_.pop_back();
  tasks_[slot] = std::move(task);
  heap_.push_back(
      {now_ + std::clamp(delay, Duration{}, Duration::max() / 2), next_order_++, owner, slot});
  std::push_heap(heap_.begin(), heap_.end());
}

Task Timeline::take(std::uint32_t slot) {
  free_slots_.push_back(slot);
  return std::exchange(tasks_[slot], nullptr);
}

bool Timeline::step(Duration limit) {
  if (heap_.empty() || heap_.front().due > limit) {
    now_ = std::max(now_, limit);
    return false;
  }
  std::pop_heap(heap_.begin(), heap_.end());
  const Event event = heap_.back();
  heap_.pop_back();
  now_ = event.due;
  Task task = take(event.slot);
  if (event.owner != nullptr && event.owner->paused) {
    event.owner->overdue.push_back(std::move(task));
  } else {
    ++events_run_;
    task();
  }
  return true;
}

void Timeline::resume(Owner& owner) {
  owner.paused = false;
  for (Task& task : std::exchange(owner.overdue, {})) add({}, std::move(task), &owner);
}

void Timeline::hasten(const Owner& owner, Duration by) {
  // Renumbering keeps the order of events that all become due now.
  std::sort(heap_.rbegin(), heap_.rend());
  for (Event& event : heap_) {
    if (event.owner != &owner) continue;
    event.due = std::max(now_, event.due - by);
    event.order = next_order_++;
  }
  std::make_heap(heap_.begin(), heap_.end());
}

void Timeline::drop(Owner& owner) {
  // A task's captures may add events as they are destroyed, so that happens last.
  std::vector<Task> dropped = std::exchange(owner.overdue, {});
  std::erase_if(heap_, [&](const Event& event) {
    if (event.owner == &owner) dropped.push_back(take(event.slot));
    return event.owner == &owner;
  });
  std::make_heap(heap_.begin(), heap_.end());
}

void Timeline::drop_all() {
  while (!heap_.empty()) {
    for (const Event& event : std::exchange(heap_, {})) take(event.slot);
  }
}

}  // namespace tarn::sim
