#include "store/blocks/leases.hpp"

#include <algorithm>
#include <limits>
#include <set>

namespace tarn::blocks {
namespace {

constexpr Ticks kRememberFor = 8;
constexpr Ticks kSilentWhenIdle = 2;
constexpr Ticks kMissedRenewal = 3;
// Beyond so many, only the calls that silence_of() has been asked about are renewed.
constexpr std::size_t kMaxCalls = std::size_t{1} << 18;
constexpr std::size_t kRoomOfHolder = 16;

std::size_t room_of(const SnapshotLease& snapshot) {
  return snapshot.arrays.runs().size() + snapshot.index.size();
}

std::set<std::uint64_t> numbers_of(const std::vector<SnapshotLease>& snapshots) {
  std::set<std::uint64_t> numbers;
  for (const SnapshotLease& snapshot : snapshots) numbers.insert(snapshot.number);
  return numbers;
}

Status no_room() {
  return fault(Code::kSnapshotLost,
               "a step may lose its snapshot, as a node can keep no more of this user's. Run "
               "fewer steps at once, or open fewer arrays");
}

}  // namespace

std::vector<SnapshotLease> within(std::vector<SnapshotLease> snapshots,
                                  const std::set<GroupId>& groups) {
  for (SnapshotLease& snapshot : snapshots)
    std::erase_if(snapshot.index, [&](const auto& at) { return !groups.contains(at.first); });
  std::erase_if(snapshots, [](const SnapshotLease& snapshot) { return snapshot.index.empty(); });
  return snapshots;
}

void Leases::tick() {
  ++now_;
  std::erase_if(calls_,
                [this](const auto& item) { return now_ - item.second.used > kRememberFor; });
  drop_holders(options_.snapshot_lease);
}

void Leases::renew(const CallId& call) {
  if (calls_.size() < kMaxCalls || calls_.contains(call)) calls_[call] = {now_, now_};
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

Leases::Holder* Leases::holder_of(const Reader& reader) {
  if (const auto known = holders_.find(reader.holder); known != holders_.end())
    return &known->second;
  std::size_t& used = room_used_[reader.user];
  if (used + kRoomOfHolder > options_.lease_room) return nullptr;
  used += kRoomOfHolder;
  return &(holders_[reader.holder] = {.reader = reader});
}

Status Leases::renew(const Reader& holder, std::uint64_t sequence,
                     std::vector<SnapshotLease> snapshots) {
  Holder* const found = holder_of(holder);
  if (found == nullptr) return snapshots.empty() ? Status{} : no_room();
  Holder& known = *found;
  if (known.reader.user != holder.user)
    return fault(Code::kDenied, "the snapshots are another user's");
  if (sequence < known.sequence) return {};
  std::erase_if(known.taken, [named = numbers_of(snapshots)](std::uint64_t number) {
    return !named.contains(number);
  });
  std::erase_if(snapshots, [&](const SnapshotLease& one) {
    return known.taken.contains(one.number) || one.arrays.empty() || one.index.empty();
  });
  const std::set<std::uint64_t> before = numbers_of(known.snapshots);
  if (std::ranges::none_of(snapshots, [&](const auto& one) { return before.contains(one.number); }))
    known.since = now_;
  known.sequence = sequence;
  known.renewed = now_;
  known.silence_before = 0;
  known.reader = holder;
  return hold(known, std::move(snapshots)) ? std::exchange(known.news, {}) : no_room();
}

// A holder names its oldest first, so a new snapshot never displaces one that is kept.
bool Leases::hold(Holder& holder, std::vector<SnapshotLease> snapshots) {
  release(holder);
  std::size_t& used = room_used_[holder.reader.user];
  const std::size_t named = snapshots.size();
  holder.snapshots.reserve(named);
  for (SnapshotLease& snapshot : snapshots) {
    if (used + room_of(snapshot) > options_.lease_room) continue;
    used += room_of(snapshot);
    const SnapshotLease& kept = holder.snapshots.emplace_back(std::move(snapshot));
    for (const auto& [group, index] : kept.index) places_.emplace(group, index, &kept.arrays);
  }
  return holder.snapshots.size() == named;
}

bool Leases::Holder::keeps(const OldVersions& versions) const {
  return std::ranges::any_of(snapshots, [&](const SnapshotLease& snapshot) {
    return snapshot.arrays.contains(number(versions.array)) &&
           std::ranges::any_of(versions.groups, [&](GroupId group) {
             const auto at = snapshot.index.find(group);
             return at != snapshot.index.end() && at->second >= versions.since &&
                    at->second < versions.until;
           });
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
    lent.snapshots = within(holder.snapshots, groups);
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
  Holder* const known = holder_of(lent.reader);
  if (known == nullptr || known->reader.user != lent.reader.user || lent.sequence < known->sequence)
    return;
  std::map<std::uint64_t, SnapshotLease> by_number;
  for (const std::uint64_t number : known->taken) by_number[number].number = number;
  for (const auto* list : {&std::as_const(known->snapshots), &lent.snapshots}) {
    for (const SnapshotLease& snapshot : *list) {
      SnapshotLease& both = by_number[snapshot.number];
      both.number = snapshot.number;
      both.arrays.add(snapshot.arrays);
      both.index.insert(snapshot.index.begin(), snapshot.index.end());
    }
  }
  std::vector<SnapshotLease> all;
  all.reserve(by_number.size());
  for (auto& [number, snapshot] : by_number) all.push_back(std::move(snapshot));
  known->news = renew(lent.reader, lent.sequence, std::move(all));
  known->silence_before = lent.silence;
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
  known.taken.merge(numbers_of(known.snapshots));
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
  for (const SnapshotLease& snapshot : holder.snapshots) {
    room_used_[holder.reader.user] -= room_of(snapshot);
    for (const auto& [group, index] : snapshot.index)
      places_.erase({group, index, &snapshot.arrays});
  }
  holder.snapshots.clear();
}

// One that holds nothing is remembered for a while, in case an earlier message of its comes late.
void Leases::drop_holders(Ticks silence) {
  for (auto& [id, holder] : holders_) {
    if (now_ - holder.renewed + holder.silence_before > silence) release(holder);
  }
  std::erase_if(holders_, [this](const auto& item) {
    const Holder& holder = item.second;
    if (!holder.snapshots.empty() || now_ - holder.renewed <= kRememberFor) return false;
    room_used_[holder.reader.user] -= kRoomOfHolder;
    return true;
  });
}

bool Leases::any_snapshot(GroupId group, ArrayId array, LogIndex since, LogIndex until) const {
  return since < until &&
         std::any_of(places_.lower_bound({group, since, nullptr}),
                     places_.lower_bound({group, until, nullptr}), [&](const auto& place) {
                       return std::get<const RangeSet*>(place)->contains(number(array));
                     });
}

std::set<LogIndex> Leases::of_backups(GroupId group, ArrayId array) const {
  std::set<LogIndex> indices;
  for (const auto& [id, holder] : holders_) {
    if (!holder.reader.is_backup || !holder.reader.user.empty()) continue;
    for (const SnapshotLease& snapshot : holder.snapshots) {
      if (snapshot.arrays.contains(number(array)) && snapshot.index.contains(group))
        indices.insert(snapshot.index.at(group));
    }
  }
  return indices;
}

}  // namespace tarn::blocks
