#include "store/client/snapshots.hpp"

#include <algorithm>
#include <limits>

#include "base/thresholds.hpp"
#include "store/client/claims.hpp"

namespace tarn::store {
namespace {

constexpr int kRoundsBeforeLocking = 4;
constexpr int kRoundsOnOneLease = 100;

// What the parts of one round have seen of a group.
struct Sighting {
  blocks::Observation latest;
  LogIndex first_applied = std::numeric_limits<LogIndex>::max();

  void add(const blocks::Observation& part) {
    latest = {std::max(latest.changed, part.changed),
              std::max(latest.changed_by_others, part.changed_by_others), part.applied};
    first_applied = std::min(first_applied, part.applied);
  }
  // A part says nothing of entries after those that it saw applied, which may change its arrays.
  bool is_seen_by_every_part() const { return latest.changed <= first_applied; }
};

}  // namespace

struct Snapshots::Attempt {
  Scope scope;
  std::optional<CallId> callers_locks;
  Done<Snapshot> done;
  std::vector<std::vector<blocks::Observe>> parts;  // A round observes these in turn.
  std::map<GroupId, Sighting> seen;
  // What was known to be committed when the present round began: entries, and own transactions.
  Indices applied;
  std::vector<CallId> own;
  Time began{};
  // The round before the present one. It is held in case the present one is slow.
  std::optional<Snapshot> before;
  int rounds = 0;
  Hold locks;
};

void Snapshots::note_commit(const CallId& transaction) {
  if (commits_.size() == blocks::kMaxOwnObserved) commits_.erase(commits_.begin());
  commits_.push_back(transaction);
}

void Snapshots::take(const Scope& scope, const blocks::HandleLengths& lengths,
                     std::optional<CallId> locks, Done<Snapshot> done) {
  const auto attempt = std::make_shared<Attempt>(Attempt{scope, locks, std::move(done)});
  auto first = scope.begin();
  do {
    const auto last =
        std::ranges::next(first, threshold(Threshold::kArraysInSnapshotPart), scope.end());
    std::vector<blocks::Observe>& part = attempt->parts.emplace_back();
    for (auto& [group, arrays] : by_group({first, last})) {
      blocks::Observe& request = part.emplace_back(blocks::Observe{group, std::move(arrays)});
      for (const ArrayId array : request.arrays)
        request.lengths.push_back(lengths.contains(array) ? lengths.at(array) : 0);
    }
    first = last;
  } while (first != scope.end());
  observe(attempt);
}

void Snapshots::observe(const std::shared_ptr<Attempt>& attempt) {
  attempt->began = cluster_.scheduler().now();
  attempt->own = commits_;
  attempt->seen.clear();
  for (std::vector<blocks::Observe>& part : attempt->parts) {
    for (blocks::Observe& request : part) {
      attempt->applied[request.group] = applied_[request.group];
      request.own = commits_;
    }
  }
  observe_part(attempt, 0);
}

void Snapshots::observe_part(const std::shared_ptr<Attempt>& attempt, std::size_t number) {
  const std::vector<blocks::Observe>& part = attempt->parts[number];
  const auto take = [this, attempt, number, &part](const Result<Observations>& seen) {
    if (!seen.ok()) {
      attempt->locks.reset();
      attempt->before.reset();
      return attempt->done(seen.status());
    }
    for (std::size_t k = 0; k < part.size(); ++k) attempt->seen[part[k].group].add((*seen)[k]);
    number + 1 < attempt->parts.size() ? observe_part(attempt, number + 1) : judge(attempt);
  };
  // A poll may see changes outside the scope, which its locks would not stop.
  attempt->rounds < kRoundsBeforeLocking ? observer_.poll(part, take)
                                         : observer_.ask_leaders(part, take);
}

// Each observation holds all that was committed before the round began. If none holds anything
// later, together they are the state at that instant.
void Snapshots::judge(const std::shared_ptr<Attempt>& attempt) {
  Indices indices;
  bool still = true;
  for (const auto& [group, sighting] : attempt->seen) {
    const blocks::Observation& seen = sighting.latest;
    indices.emplace_hint(indices.end(), group, seen.changed);
    applied_[group] = seen.applied;
    // What it knew beyond the group's last entry is of a history that the group has lost.
    const LogIndex known = attempt->applied[group] <= seen.applied ? attempt->applied[group] : 0;
    still = still && seen.changed_by_others <= known && sighting.is_seen_by_every_part();
  }
  // Every part of this round began after these entries had been applied.
  if (attempt->before && attempt->before->index == indices) {
    return finish(*attempt, std::move(*attempt->before));
  }
  // Nothing has held the versions that a slow round saw first.
  const bool quick = cluster_.scheduler().now() - attempt->began < blocks::kRenewInterval;
  Snapshot snapshot = held(attempt->scope, std::move(indices));
  const bool is_one_observation = attempt->seen.size() <= 1 && attempt->parts.size() == 1;
  if (is_one_observation || (still && quick)) return finish(*attempt, std::move(snapshot));
  attempt->before = std::move(snapshot);
  observe_again(attempt);
}

void Snapshots::finish(Attempt& attempt, Snapshot snapshot) {
  std::erase_if(commits_,
                [&](const CallId& id) { return std::ranges::count(attempt.own, id) > 0; });
  attempt.locks.reset();
  attempt.before.reset();
  attempt.done(std::move(snapshot));
}

// The rounds go on while the locks are awaited. An array is as still under another's lock as under
// ours, so a snapshot never waits for a long loop, and can't be part of a deadlock. The locks are
// asked for again now and then, in case their lease has lapsed.
void Snapshots::observe_again(const std::shared_ptr<Attempt>& attempt) {
  const int beyond = ++attempt->rounds - kRoundsBeforeLocking;
  if (beyond < 0) return observe(attempt);
  if (beyond % kRoundsOnOneLease == 0) {
    attempt->locks = locker_.queue_for(attempt->scope, attempt->callers_locks);
  }
  cluster_.scheduler().after(pause_after(beyond), [this, attempt] { observe(attempt); });
}

Snapshot Snapshots::held(const Scope& scope, Indices indices) {
  blocks::SnapshotLease lease{.index = indices};
  for (const auto& [array, groups] : scope) lease.arrays.add(number(array));
  return {std::move(indices), leases_.hold_snapshot(std::move(lease))};
}

// If a coarse claim fails, its halves show whether the change was to a block that is claimed.
void Snapshots::validate(const Unchanged& claim, Done<> done) {
  if (!is_too_large(claim)) return ask_groups(claim, std::move(done));
  ask_groups(coarsened(claim), [this, exact = std::make_shared<const Unchanged>(claim),
                                done = std::move(done)](const Result<Nothing>& coarse) {
    if (coarse.code() != Code::kConflict) return done(coarse);
    const auto halves = std::make_shared<std::pair<Unchanged, Unchanged>>(halves_of(*exact));
    validate(halves->first, [this, halves, done](const Result<Nothing>& first) {
      first.ok() ? validate(halves->second, done) : done(first);
    });
  });
}

void Snapshots::ask_groups(const Unchanged& claim, Done<> done) {
  std::vector<blocks::Validate> requests;
  requests.reserve(claim.since.size());
  for (const auto& [group, since] : claim.since)
    requests.push_back({group, claim_in(claim, group)});
  cluster_.call_all(requests, ignoring_value<std::vector<Nothing>>(std::move(done)));
}

}  // namespace tarn::store
