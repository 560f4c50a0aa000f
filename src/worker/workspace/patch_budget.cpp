#include "worker/workspace/patch_budget.hpp"

#include <algorithm>

namespace tarn::workspace {

void PatchRoom::learn(std::map<GroupId, std::uint64_t> elements) {
  const std::lock_guard lock(mutex_);
  elements_ = std::move(elements);
}

std::size_t PatchRoom::in(GroupId group) const {
  const std::lock_guard lock(mutex_);
  const auto found = elements_.find(group);
  return found == elements_.end() ? kMost : std::clamp<std::size_t>(found->second, kLeast, kMost);
}

void PatchBudget::add_block(std::uint32_t step, GroupId group) {
  const std::lock_guard lock(mutex_);
  ++tallies_[{step, group}].blocks;
}

void PatchBudget::resize(std::uint32_t step, GroupId group, std::size_t before, std::size_t after) {
  if (before == after) return;
  const std::lock_guard lock(mutex_);
  if (const auto found = tallies_.find({step, group}); found != tallies_.end())
    found->second.elements += after - before;
}

// A block may take what is left, and in any case half of an even share. Otherwise a few blocks with
// many changes could have thousands rewritten for one element each.
std::size_t PatchBudget::limit(std::uint32_t step, GroupId group, std::size_t size) const {
  const std::size_t room = room_.in(group);
  const std::lock_guard lock(mutex_);
  const auto found = tallies_.find({step, group});
  if (found == tallies_.end()) return room;
  const auto [blocks, elements] = found->second;
  return std::max(room - std::min(room, elements - size), room / blocks / 2);
}

void PatchBudget::forget(std::uint32_t step) {
  const std::lock_guard lock(mutex_);
  std::erase_if(tallies_, [&](const auto& tally) { return tally.first.first == step; });
}

}  // namespace tarn::workspace
