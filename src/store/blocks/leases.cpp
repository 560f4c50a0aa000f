#include "store/blocks/leases.hpp"

#include <algorithm>
#include <functional>
#include <limits>
#include <set>

namespace tarn::blocks {
namespace {

constexpr Ticks kRememberFor = 8;
constexpr Ticks kSilentWhenIdle = 2;
constexpr Ticks kMissedRenewal = 3;
// Renewals of anything new are ignored beyond this many of each kind.
constexpr std::size_t kMaxLeases = std::size_t{1} << 18;

// Whether any of these, which are in order, reads the array at an index in [since, until).
bool any_reads(const auto& lower_bound, const auto& end, GroupId group, ArrayId array,
               LogIndex since, LogIndex until) {
  return std::ranges::any_of(std::array{array, kEveryArray}, [&](ArrayId named) {
    const auto first = lower_bound(Leases::Snapshot{group, named, since});
    return first != end && *first < Leases::Snapshot{group, named, until};
  });
}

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

Leases::Holder& Leases::holder_of(const Reader& reader) {
  return holders_.try_emplace(reader.holder, Holder{.reader = reader}).first->second;
}

Status Leases::renew(const Reader& holder, std::uint64_t sequence,
                     std::vector<Snapshot> snapshots) {
  if (holders_.size() >= kMaxLeases && !holders_.contains(holder.holder)) return {};
  Holder& known = holder_of(holder);
  if (known.reader.user != holder.user)
    return fault(Code::kDenied, "the snapshots are another user's");
  if (sequence < known.sequence) return {};
  if (!holder.user.empty())
    std::erase_if(snapshots, [](const auto& one) { return std::get<ArrayId>(one) == kEveryArray; });
  std::ranges::sort(snapshots);
  const auto is_in = [](const std::vector<Snapshot>& all) {
    return [&all](const Snapshot& one) { return std::ranges::binary_search(all, one); };
  };
  std::erase_if(known.taken, std::not_fn(is_in(snapshots)));
  std::erase_if(snapshots, is_in(known.taken));
  if (std::ranges::none_of(snapshots, is_in(known.snapshots))) known.since = now_;
  release(known);
  snapshots.resize(std::min(snapshots.size(), kMaxLeases - snapshots_.size()));
  snapshots_.insert(snapshots.begin(), snapshots.end());
  known.sequence = sequence;
  known.renewed = now_;
  known.silence_before = 0;
  known.snapshots = std::move(snapshots);
  known.reader = holder;
  return std::exchange(known.news, {});
}

bool Leases::Holder::keeps(const OldVersions& versions) const {
  const auto find = [this](const Snapshot& one) {
    return std::ranges::lower_bound(snapshots, one);
  };
  return std::ranges::any_of(versions.groups, [&](GroupId group) {
    return any_reads(find, snapshots.end(), group, versions.array, versions.since, versions.until);
  });
}

Leftovers Leases::account_for(const std::vector<OldVersions>& old) const {
  Leftovers left;
  for (const OldVersions& versions : old) {
    std::set<std::string> users;
    for (const auto& [id, holder] : holders_)
      if (holder.keeps(versions)) users.insert(holder.reader.user);
    for (const std::string& user : users) left.kept_by[user] += versions.bytes;
    if (users.empty()) left.unkept[versions.array] += versions.bytes;
  }
  return left;
}

std::vector<Leases::Lent> Leases::list(const std::set<GroupId>& groups) const {
  std::vector<Lent> all;
  for (const auto& [id, holder] : holders_) {
    Lent lent{holder.reader, holder.sequence, now_ - holder.renewed + holder.silence_before};
    std::ranges::copy_if(
        holder.snapshots, std::back_inserter(lent.snapshots),
        [&](const Snapshot& one) { return groups.contains(std::get<GroupId>(one)); });
    if (!lent.snapshots.empty()) all.push_back(std::move(lent));
  }
  return all;
}

std::vector<Leases::Lent> Leases::list_silent() const {
  std::vector<Lent> all;
  for (const auto& [id, holder] : holders_) {
    if (!holder.snapshots.empty() &&
        now_ - holder.renewed + holder.silence_before >= kMissedRenewal)
      all.push_back({holder.reader, holder.sequence, kMissedRenewal, holder.snapshots});
  }
  return all;
}

void Leases::adopt(const Lent& lent) {
  if (holders_.size() >= kMaxLeases) return;
  Holder& known = holder_of(lent.reader);
  if (known.reader.user != lent.reader.user || lent.sequence < known.sequence) return;
  std::set<Snapshot> all(lent.snapshots.begin(), lent.snapshots.end());
  all.insert(known.snapshots.begin(), known.snapshots.end());
  all.insert(known.taken.begin(), known.taken.end());
  known.news = renew(lent.reader, lent.sequence, {all.begin(), all.end()});
  known.silence_before = lent.silence;
}

std::vector<Reader> Leases::readers_of(const std::vector<OldVersions>& old) const {
  std::vector<Reader> readers;
  for (const auto& [id, holder] : holders_) {
    if (holder.snapshots.empty()) continue;
    Reader reader = holder.reader;
    reader.age_s = (now_ - holder.since) * options_.tick / std::chrono::seconds(1);
    for (const OldVersions& versions : old)
      if (holder.keeps(versions)) reader.bytes += versions.bytes;
    if (reader.bytes > 0) readers.push_back(std::move(reader));
  }
  std::ranges::stable_sort(readers, {}, [this](const Reader& reader) {
    return std::pair(reader.program_class, holders_.at(reader.holder).since);
  });
  return readers;
}

void Leases::take_snapshots(std::uint64_t holder, Status why) {
  Holder& known = holders_.at(holder);
  std::ranges::copy(known.snapshots, std::back_inserter(known.taken));
  std::ranges::sort(known.taken);
  release(known);
  known.news = std::move(why);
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
    if (now_ - holder.renewed + holder.silence_before > silence) release(holder);
  }
  std::erase_if(holders_, [this](const auto& item) {
    return item.second.snapshots.empty() && now_ - item.second.renewed > kRememberFor;
  });
}

bool Leases::any_snapshot(GroupId group, ArrayId array, LogIndex since, LogIndex until) const {
  const auto find = [this](const Snapshot& one) { return snapshots_.lower_bound(one); };
  return any_reads(find, snapshots_.end(), group, array, since, until);
}

std::set<LogIndex> Leases::of_backups(GroupId group, ArrayId array) const {
  std::set<LogIndex> indices;
  for (const auto& [id, holder] : holders_) {
    if (!holder.reader.is_backup || !holder.reader.user.empty()) continue;
    const std::vector<Snapshot>& all = holder.snapshots;
    for (const ArrayId named : {array, kEveryArray}) {
      const auto end = std::ranges::upper_bound(all, Snapshot{group, named, UINT64_MAX});
      for (auto at = std::ranges::lower_bound(all, Snapshot{group, named, 0}); at != end; ++at)
        indices.insert(std::get<LogIndex>(*at));
    }
  }
  return indices;
}

}  // namespace tarn::blocks
