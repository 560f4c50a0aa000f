#include "worker/launch/shared_sweep.hpp"

#include "worker/launch/launch.hpp"

namespace tarn::worker {
namespace {

// Records that trickle in gather for a while, or each would get a read and an answer of its own.
constexpr double kAgePerPause = 64;
constexpr double kLongestPauseNs = 100e6;

bool has_only_sweeps_left(const std::shared_ptr<Launch>& member) {
  const Pieces& pieces = *member->pieces();
  return ((pieces.left() == 0 || pieces.follows_sweep()) && member->exchange().scouts == 0) ||
         member->do_all_rest();
}

bool is_sweeping(const std::shared_ptr<Launch>& member) {
  return ((member->pieces()->left() > 0 && !member->pieces()->awaits_sweep()) ||
          member->exchange().queues().progress().is_sweeping) &&
         !member->do_all_rest();
}

bool has_iterations_for_sweep(Launch& member) {
  const exchange::BlockQueues& queues = member.exchange().queues();
  return queues.is_paced() && queues.iterations() > 0 && !queues.has_given();
}

bool awaits_first_sweep(Launch& member) {
  const exchange::BlockQueues::Progress progress = member.exchange().queues().progress();
  return member.pieces()->awaits_sweep() ||
         (has_iterations_for_sweep(member) && !progress.has_swept && !progress.is_sweeping);
}

bool are_between_sweeps(std::span<const std::shared_ptr<Launch>> members) {
  return !members.empty() && std::ranges::all_of(members, [](const auto& member) {
    return has_only_sweeps_left(member) && !is_sweeping(member) && !awaits_first_sweep(*member) &&
           !member->handing().awaits_records();
  });
}

}  // namespace

SharedSweep::Members SharedSweep::members() const {
  Members all;
  for (const std::weak_ptr<Launch>& weak : members_) {
    const std::shared_ptr<Launch> member = weak.lock();
    if (!member || member->is_over() || member->pieces() == nullptr) continue;
    if (member->resumption().is_held() || member->message().members > members_.size()) return {};
    all.push_back(member);
  }
  return all;
}

void SharedSweep::follow(const Launch& member, const placement::Plan& plan) {
  const Leave last = std::exchange(leaves_[member.ref().member], {plan.sweep, plan.passes});
  is_following_up_ &= plan.sweep <= last.sweeps;
  for (const placement::Help& help : plan.helps) {
    if (help.from != member.host().self.node) continue;
    const Members all = members();
    if (const std::optional<LastRange> given = find_last_range(all))
      for (const auto& one : all) one->handing().give(given->range, given->handed, help.to);
  }
}

// One that pauses counts as idle, so the pause ends at once if all others are.
bool SharedSweep::is_due(Launch& member) {
  if (member.pieces() == nullptr || member.resumption().is_held()) return false;
  return member.pieces()->awaits_sweep() ||
         (has_iterations_for_sweep(member) && (!is_pausing_ || awaits_first_sweep(member)) &&
          member.exchange().queues().progress().passes < leaves_[member.ref().member].passes);
}

// Members begin together, so that they share each read. One whose first records come late catches
// up with the others. One that is not due may have ended, and must not be woken.
void SharedSweep::review() {
  const Members all = members();
  Members due;
  std::ranges::copy_if(all, std::back_inserter(due), [&](const auto& one) { return is_due(*one); });
  if (due.empty() || !std::ranges::all_of(all, has_only_sweeps_left)) return;
  if (std::ranges::any_of(due, [](const auto& one) { return awaits_first_sweep(*one); })) {
    std::erase_if(due, [](const auto& one) { return !awaits_first_sweep(*one); });
    is_following_up_ = false;
  } else if (std::ranges::any_of(all, is_sweeping)) {
    return;
  } else {
    is_following_up_ = are_between_sweeps(all);
    pause(*due.front());
  }
  for (const auto& member : due) {
    member->pieces()->begin_sweep();
    member->report({.traffic = {.own_sweeps = 1}});
    member->exchange().sweep_again();
  }
}

void SharedSweep::pause(Launch& member) {
  const double pause_ns = std::min(member.age_ns() / kAgePerPause, kLongestPauseNs);
  is_pausing_ = true;
  member.host().loop.after(Duration(static_cast<Duration::rep>(pause_ns)),
                           [weak = member.weak_from_this()] {
                             const std::shared_ptr<Launch> alive = weak.lock();
                             if (!alive) return;
                             alive->shared_sweep().is_pausing_ = false;
                             alive->shared_sweep().review();
                           });
}

void SharedSweep::describe(placement::WorkerLoad& load) {
  const Members all = members();
  load.may_help = is_following_up_ || are_between_sweeps(all);
  load.is_taking =
      std::ranges::any_of(all, [](const auto& one) { return one->handing().awaits_records(); });
  const std::optional<LastRange> last = find_last_range(all);
  if (!last) return;
  load.ranges_ahead = last->count;
  load.range_ns = static_cast<float>(last->time.count());
}

// A block that the store lacks must be copied from here, which saves this worker nothing.
std::optional<SharedSweep::LastRange> SharedSweep::find_last_range(const Members& members) {
  LastRange last{.handed = {detail::kNoSlot}};
  Slot& slot = last.handed.slot;
  std::uint64_t ahead = 0;
  for (const auto& member : members) {
    const exchange::BlockQueues::Outlook outlook = member->exchange().queues().outlook();
    if (outlook.ranges_ahead == 0 || (ahead != 0 && outlook.slot != slot)) continue;
    slot = outlook.slot;
    ahead |= outlook.ranges_ahead;
    last.time = std::max(last.time, outlook.per_portion);
    last.count = std::max(last.count, outlook.portions);
  }
  if (ahead == 0 || members.front()->workspace().lot() != nullptr) return std::nullopt;
  last.range = std::bit_width(ahead) - 1;

  const Launch& launch = *members.front();
  const layout::Layout& layout = launch.array(slot).layout;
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
