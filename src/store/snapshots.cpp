#include "store/snapshots.hpp"

#include <algorithm>

namespace tarn::store {
namespace {

constexpr std::size_t kScopesRemembered = 32;
constexpr int kRoundsBeforeLocking = 4;
constexpr int kRoundsOnOneLease = 100;

}  // namespace

blocks::Claim claim_in(const Unchanged& claim, GroupId group) {
  const auto since = claim.since.find(group);
  if (since == claim.since.end()) return {};
  return {since->second, claim.blocks, claim.own};
}

struct Snapshots::Attempt {
  Scope scope;
  std::optional<CallId> callers_locks;
  Done<Snapshot> done;
  std::vector<blocks::Observe> round;
  // A round that ended before the present one began. It is held in case the present one is slow.
  std::optional<Snapshot> before;
  int rounds = 0;
  Hold locks;
};

void Snapshots::take(Scope scope, std::optional<CallId> locks, Done<Snapshot> done) {
  const auto attempt = std::make_shared<Attempt>(Attempt{std::move(scope), locks, std::move(done)});
  for (auto& [group, arrays] : by_group(attempt->scope)) {
    attempt->round.push_back({group, std::move(arrays)});
  }
  const auto known = std::ranges::find(recent_, attempt->scope, &std::pair<Scope, Indices>::first);
  if (known != recent_.end()) attempt->before = held(attempt->scope, known->second);
  observe(attempt);
}

void Snapshots::observe(const std::shared_ptr<Attempt>& attempt) {
  cluster_.call_all(attempt->round, [this, attempt](const Result<std::vector<LogIndex>>& replies) {
    if (!replies.ok()) {
      attempt->locks.reset();
      attempt->before.reset();
      return attempt->done(replies.status());
    }
    Indices seen;
    for (const blocks::Observe& request : attempt->round) {
      seen.emplace_hint(seen.end(), request.group, (*replies)[seen.size()]);
    }
    compare(attempt, std::move(seen));
  });
}

void Snapshots::compare(const std::shared_ptr<Attempt>& attempt, Indices seen) {
  if (seen.size() <= 1) return attempt->done(held(attempt->scope, std::move(seen)));
  remember(attempt->scope, seen);
  if (attempt->before && attempt->before->index == seen) {
    attempt->locks.reset();
    return attempt->done(std::move(*attempt->before));
  }
  attempt->before = held(attempt->scope, std::move(seen));

  // The rounds go on while the locks are awaited. An array is as still under another's lock as
  // under ours, so a snapshot never waits for a long loop, and can't be part of a deadlock. The
  // locks are asked for again now and then, in case their lease has lapsed.
  const int beyond = ++attempt->rounds - kRoundsBeforeLocking;
  if (beyond < 0) return observe(attempt);
  if (beyond % kRoundsOnOneLease == 0) {
    attempt->locks = locker_.queue_for(attempt->scope, attempt->callers_locks);
  }
  cluster_.scheduler().after(pause_after(beyond), [this, attempt] { observe(attempt); });
}

Snapshot Snapshots::held(const Scope& scope, Indices indices) {
  blocks::SnapshotLease lease{.index = indices};
  for (const auto& [array, groups] : scope) lease.arrays.push_back(array);
  return {std::move(indices), leases_.hold_snapshot(std::move(lease))};
}

void Snapshots::remember(const Scope& scope, const Indices& indices) {
  std::erase_if(recent_, [&](const auto& entry) { return entry.first == scope; });
  recent_.emplace_front(scope, indices);
  if (recent_.size() > kScopesRemembered) recent_.pop_back();
}

void Snapshots::validate(const Unchanged& claim, Done<> done) {
  std::vector<blocks::Validate> requests;
  requests.reserve(claim.since.size());
  for (const auto& [group, since] : claim.since)
    requests.push_back({group, claim_in(claim, group)});
  cluster_.call_all(requests, ignoring_value<std::vector<Nothing>>(std::move(done)));
}

}  // namespace tarn::store
