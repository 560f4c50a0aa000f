#include "worker/launch/shared_sweep.hpp"

#include "worker/launch/launch.hpp"

namespace tarn::worker {
namespace {

bool has_only_sweeps_to_come(const std::shared_ptr<Launch>& member) {
  Exchange& exchange = member->exchange();
  return (member->pieces()->left() == 0 || member->pieces()->awaits_sweep()) &&
         exchange.scouts == 0 && !exchange.queues().progress().is_sweeping;
}

bool has_iterations_for_sweep(const std::shared_ptr<Launch>& member) {
  const exchange::BlockQueues& queues = member->exchange().queues();
  return queues.is_paced() && queues.iterations() > 0 && !queues.has_given();
}

bool are_between_sweeps(std::span<const std::shared_ptr<Launch>> members) {
  return !members.empty() && std::ranges::all_of(members, [](const auto& member) {
    return has_only_sweeps_to_come(member) && !member->pieces()->awaits_sweep() &&
           !member->handing().awaits_records() &&
           (member->exchange().queues().progress().has_swept || !has_iterations_for_sweep(member));
  });
}

}  // namespace

SharedSweep::Members SharedSweep::members() const {
  Members all;
  for (const std::weak_ptr<Launch>& weak : members_) {
    const std::shared_ptr<Launch>& member = all.emplace_back(weak.lock());
    if (!member || member->is_over() || member->pieces() == nullptr ||
        member->workspace().lot() != nullptr || member->resumption().is_held() ||
        member->message().members != members_.size())
      return {};
  }
  return all;
}

void SharedSweep::follow(const Launch& member, const placement::Plan& plan) {
  passes_[member.ref().member] = plan.passes;
  has_new_plan_ |= plan.passes > 0;
  is_following_up_ &= plan.sweep <= sweeps_;
  sweeps_ = std::max(sweeps_, plan.sweep);
  for (const placement::Help& help : plan.helps) {
    if (help.from != member.host().self.node) continue;
    const Members all = members();
    if (const std::optional<LastRange> last = find_last_range(all))
      for (const auto& one : all) one->handing().give(last->range, last->handed, help.to);
  }
}

// A member with nothing to sweep may have ended, and must not be woken.
void SharedSweep::review() {
  if (!has_new_plan_) return;
  const Members all = members();
  const auto holds_back = [this](const std::shared_ptr<Launch>& member) {
    return !has_only_sweeps_to_come(member) ||
           (has_iterations_for_sweep(member) &&
            member->exchange().queues().progress().passes >= passes_[member->ref().member]);
  };
  if (std::ranges::none_of(all, has_iterations_for_sweep) || std::ranges::any_of(all, holds_back))
    return;
  has_new_plan_ = false;
  is_following_up_ = are_between_sweeps(all);
  for (const auto& member : all) {
    if (!member->pieces()->begin_sweep() && !has_iterations_for_sweep(member)) continue;
    member->report({.traffic = {.own_sweeps = 1}});
    member->exchange().sweep_again();
  }
}

void SharedSweep::describe(placement::WorkerLoad& load) {
  const Members all = members();
  load.may_help = is_following_up_ || are_between_sweeps(all);
  const std::optional<LastRange> last = find_last_range(all);
  if (!last) return;
  load.ranges_ahead = last->count;
  load.range_ns = static_cast<float>(last->time.count());
}

// A block that the store lacks must be copied from here, which saves this worker nothing.
// A vast array's blocks are listed only for a sweep that has about a record for each.
std::optional<SharedSweep::LastRange> SharedSweep::find_last_range(const Members& members) {
  constexpr std::size_t kBlocksAlwaysListed = 1 << 16;
  std::size_t records = 0;
  LastRange last{.handed = {detail::kNoSlot}};
  Slot& slot = last.handed.slot;
  std::uint64_t ahead = 0;
  for (const auto& member : members) {
    const exchange::BlockQueues::Progress progress = member->exchange().queues().progress();
    if (progress.ranges_ahead == 0 || (ahead != 0 && progress.slot != slot)) continue;
    slot = progress.slot;
    ahead |= progress.ranges_ahead;
    last.time = std::max(last.time, progress.per_portion);
    last.count = std::max(last.count, progress.portions);
    records += member->exchange().queues().iterations();
  }
  if (ahead == 0) return std::nullopt;
  last.range = std::bit_width(ahead) - 1;

  const Launch& launch = *members.front();
  const layout::Layout& layout = launch.array(slot).layout;
  const std::size_t usual_part = layout.block_count() / launch.message().nodes.size();
  if (!own_blocks_.contains(slot) && usual_part > std::max(records, kBlocksAlwaysListed))
    return std::nullopt;
  const auto [own, is_new] = own_blocks_.try_emplace(slot);
  if (is_new) {
    for (const auto& some : launch.workspace().homes().blocks_on(launch.host().self.node, layout))
      for (Index k = 0; k < some.count; ++k) own->second.push_back(layout.block_at(some.at(k)));
    std::ranges::sort(own->second);
  }
  const auto blocks = std::ranges::equal_range(
      own->second, last.range, {},
      [bits = exchange::range_bits(layout.block_count())](auto block) { return block >> bits; });
  for (const BlockNumber block : blocks)
    if (const auto name = launch.workspace().find_stored({slot, block}, launch.ref().number))
      last.handed.names.emplace_back(block, *name);
  const bool is_for_test = launch.message().policy.kind == placement::Policy::Kind::kRandom;
  if (2 * last.handed.names.size() < blocks.size() && !is_for_test) return std::nullopt;
  return last;
}

void SharedSweep::add_handed(const workspace::BlockKey& key, workspace::Page page) {
  const std::lock_guard lock(mutex_);
  handed_.try_emplace(key, std::move(page));
  handed_count_ = handed_.size();
}

std::optional<workspace::Page> SharedSweep::find_handed(const workspace::BlockKey& key) const {
  if (handed_count_ == 0) return std::nullopt;
  const std::lock_guard lock(mutex_);
  const auto found = handed_.find(key);
  return found == handed_.end() ? std::nullopt : std::optional(found->second);
}

}  // namespace tarn::worker
