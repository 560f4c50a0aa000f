#include "store/blocks/leases.hpp"

namespace tarn::blocks {
namespace {

constexpr Ticks kRememberFor = 8;
// Renewals of anything new are ignored beyond this many of each kind.
constexpr std::size_t kMaxLeases = std::size_t{1} << 18;

}  // namespace

void Leases::tick() {
  ++now_;
  std::erase_if(calls_,
                [this](const auto& item) { return now_ - item.second.used > kRememberFor; });
  std::erase_if(snapshots_,
                [this](const auto& item) { return now_ - item.second > snapshot_lease_; });
}

void Leases::renew(const CallId& call) {
  if (calls_.size() < kMaxLeases || calls_.contains(call)) calls_[call] = {now_, now_};
}

Ticks Leases::silence_of(const CallId& call) {
  Call& lease = calls_.try_emplace(call, Call{now_}).first->second;
  lease.used = now_;
  return now_ - lease.renewed;
}

bool Leases::was_renewed(const CallId& call, Ticks within) const {
  const auto lease = calls_.find(call);
  return lease != calls_.end() && now_ - lease->second.renewed <= within;
}

void Leases::renew(GroupId group, ArrayId array, LogIndex index) {
  const std::tuple key(group, array, index);
  if (snapshots_.size() < kMaxLeases || snapshots_.contains(key)) snapshots_[key] = now_;
}

bool Leases::any_snapshot(GroupId group, ArrayId array, LogIndex since, LogIndex until) const {
  const auto first = snapshots_.lower_bound({group, array, since});
  return first != snapshots_.end() && first->first < std::tuple(group, array, until);
}

}  // namespace tarn::blocks
