#include "store/blocks/leases.hpp"

#include <algorithm>
#include <limits>

namespace tarn::blocks {
namespace {

constexpr Ticks kRememberFor = 8;
constexpr Ticks kSilentWhenIdle = 2;
// Renewals of anything new are ignored beyond this many of each kind.
constexpr std::size_t kMaxLeases = std::size_t{1} << 18;

}  // namespace

void Leases::tick() {
  ++now_;
  std::erase_if(calls_,
                [this](const auto& item) { return now_ - item.second.used > kRememberFor; });
  drop_holders(options_.snapshot_lease);
}

void Leases::renew(const CallId& call) {
  if (calls_.size() < kMaxLeases || calls_.contains(call)) calls_[call] = {now_, now_};
}

Ticks Leases::silence_of(const CallId& call) {
  Call& lease = calls_.try_emplace(call, Call{now_}).first->second;
  lease.used = now_;
  return lease.lapsed ? std::numeric_limits<Ticks>::max() : now_ - lease.renewed;
}

bool Leases::was_renewed(const CallId& call, Ticks within) const {
  const auto lease = calls_.find(call);
  return lease != calls_.end() && !lease->second.lapsed && now_ - lease->second.renewed <= within;
}

void Leases::renew(std::uint64_t holder, std::uint64_t sequence, std::vector<Snapshot> snapshots) {
  if (holders_.size() >= kMaxLeases && !holders_.contains(holder)) return;
  Holder& known = holders_[holder];
  if (sequence < known.sequence) return;
  release(known);
  snapshots.resize(std::min(snapshots.size(), kMaxLeases - snapshots_.size()));
  snapshots_.insert(snapshots.begin(), snapshots.end());
  known = {sequence, now_, std::move(snapshots)};
}

// A program may be connecting at this very moment, so what was renewed just now is left alone.
void Leases::note_idleness() {
  was_idle_ = true;
  for (auto& [id, call] : calls_) call.lapsed = now_ - call.renewed >= kSilentWhenIdle;
  drop_holders(kSilentWhenIdle - 1);
}

void Leases::release(Holder& holder) {
  for (const Snapshot& snapshot : holder.snapshots) snapshots_.erase(snapshots_.find(snapshot));
  holder.snapshots.clear();
}

// One that holds nothing is remembered for a while, in case an earlier message of its comes late.
void Leases::drop_holders(Ticks silence) {
  for (auto& [id, holder] : holders_) {
    if (now_ - holder.renewed > silence) release(holder);
  }
  std::erase_if(holders_, [this](const auto& item) {
    return item.second.snapshots.empty() && now_ - item.second.renewed > kRememberFor;
  });
}

bool Leases::any_snapshot(GroupId group, ArrayId array, LogIndex since, LogIndex until) const {
  const auto first = snapshots_.lower_bound({group, array, since});
  return first != snapshots_.end() && *first < std::tuple(group, array, until);
}

}  // namespace tarn::blocks
