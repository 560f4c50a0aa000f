#include "store/client/locker.hpp"
#include "store/catalog/tiers.hpp"

#include <algorithm>
#include <utility>

namespace tarn::store {
namespace {

constexpr Duration kGateCheckInterval = std::chrono::seconds(1);
constexpr Duration kFirstReminder = std::chrono::milliseconds(100);
constexpr Duration kReminderInterval = std::chrono::milliseconds(400);

}  // namespace

std::map<GroupId, std::vector<ArrayId>> by_group(const Scope& scope) {
  std::map<GroupId, std::vector<ArrayId>> arrays_in;
  for (const auto& [array, groups] : scope) {
    for (const GroupId group : groups) {
      std::vector<ArrayId>& arrays = arrays_in[group];
      if (arrays.empty() || arrays.back() != array) arrays.push_back(array);
    }
  }
  return arrays_in;
}

bool Locks::is_brief() const { return id.group == blocks::kBriefLock; }

struct Locker::Attempt {
  Scope scope;
  Locks locks;
  Done<Locks> done;
  ArrayId gated{};  // The gates of the arrays up to this one are locked, or being locked.
  bool ended = false;
};

// Callers may want different parts of one array, so the group at which they all queue first depends
// on the array alone.
GroupId Locker::gate_of(ArrayId array) const {
  return static_cast<GroupId>(number(array) % catalog::first_tier(cluster_.map()).count);
}

void Locker::lock(Scope scope, bool is_brief, Done<Locks> done) {
  Scope gated = std::move(scope);
  for (auto& [array, groups] : gated) groups.push_back(gate_of(array));
  Locks locks = open(gated, is_brief);
  const auto attempt =
      std::make_shared<Attempt>(Attempt{std::move(gated), std::move(locks), std::move(done)});
  pass_gate(attempt);
  if (!is_brief && attempt->scope.size() > 1) clear_the_way(attempt, kFirstReminder);
}

// While a brief lock stops a writer at one gate, the later gates grant none, so that it waits for
// all its arrays' readers at once. Behind another writer it may wait for hours, and stops nobody.
void Locker::clear_the_way(const std::shared_ptr<Attempt>& attempt, Duration delay) {
  cluster_.scheduler().after(delay, [this, weak = std::weak_ptr(attempt)] {
    const auto attempt = weak.lock();
    if (!attempt || attempt->ended) return;
    std::vector<blocks::ExpectWriter> later;
    for (const auto& [array, groups] : attempt->scope) {
      if (array > attempt->gated) later.push_back({gate_of(array), array});
    }
    if (later.empty()) return;
    cluster_.call(blocks::ExpectWriter{gate_of(attempt->gated), attempt->gated},
                  [this, weak, later](const Result<std::optional<CallId>>& reader) {
                    if (reader.ok() && *reader) announce(later, {**reader});
                    if (const auto waiting = weak.lock()) clear_the_way(waiting, kReminderInterval);
                  });
  });
}

// A reader that has passed one of the writer's gates must pass the others, or each waits for the
// other.
void Locker::announce(std::vector<blocks::ExpectWriter> gates, const std::vector<CallId>& readers) {
  for (blocks::ExpectWriter& gate : gates) gate.excepted = readers;
  cluster_.call_all(
      gates, [this, gates, readers](const Result<std::vector<std::optional<CallId>>>& holders) {
        if (!holders.ok()) return;
        std::vector<CallId> all = readers;
        for (const std::optional<CallId>& holder : *holders) {
          if (holder && std::ranges::count(all, *holder) == 0) all.push_back(*holder);
        }
        if (all.size() > readers.size()) announce(gates, all);
      });
}

void Locker::pass_gate(const std::shared_ptr<Attempt>& attempt) {
  const auto next = attempt->scope.upper_bound(attempt->gated);
  if (next == attempt->scope.end()) return lock_rest(attempt);
  const ArrayId array = attempt->gated = next->first;
  cluster_.call(request(gate_of(array), attempt->locks.id, {array}),
                [this, attempt](const Result<Nothing>& locked) {
                  locked.ok() ? pass_gate(attempt) : fail(*attempt, locked.status());
                });
}

void Locker::lock_rest(const std::shared_ptr<Attempt>& attempt) {
  std::vector<blocks::Lock> requests;
  for (auto& [group, arrays] : by_group(attempt->scope)) {
    std::erase_if(arrays, [this, in = group](ArrayId array) { return gate_of(array) == in; });
    if (!arrays.empty()) requests.push_back(request(group, attempt->locks.id, std::move(arrays)));
  }
  cluster_.call_all(requests, [this, attempt](const Result<std::vector<Nothing>>& locked) {
    if (std::exchange(attempt->ended, true)) return;
    if (!locked.ok()) return fail(*attempt, locked.status());
    attempt->done(std::move(attempt->locks));
  });
  watch_gates(attempt);
}

// A gate whose lease lapsed lets a second caller through, and then each of the two may hold a lock
// that the other waits for. So a caller that waits long asks whether the gates are still its own.
void Locker::watch_gates(const std::shared_ptr<Attempt>& attempt) {
  cluster_.scheduler().after(kGateCheckInterval, [this, attempt] {
    if (attempt->ended) return;
    std::vector<blocks::Lock> requests;
    for (const auto& [array, groups] : attempt->scope) {
      requests.push_back(request(gate_of(array), attempt->locks.id, {array}));
    }
    cluster_.call_all(requests, [this, attempt](const Result<std::vector<Nothing>>& held) {
      const bool lost = held.code() == Code::kConflict || held.code() == Code::kExpired;
      if (!lost) return watch_gates(attempt);
      if (!std::exchange(attempt->ended, true)) fail(*attempt, held.status());
    });
  });
}

// A request for no arrays waits for nobody, and is refused only where the ID has been unlocked.
void Locker::confirm(const CallId& id, Done<> done) {
  std::vector<blocks::Lock> requests;
  for (const auto& [group, arrays] : wanted_.at(id)) {
    const auto has_gate_here = [this, in = group](ArrayId array) { return gate_of(array) == in; };
    if (std::ranges::any_of(arrays, has_gate_here)) requests.push_back(request(group, id, {}));
  }
  cluster_.call_all(requests, [done = std::move(done)](const Result<std::vector<Nothing>>& held) {
    held.ok() ? done(Nothing{}) : done(held.status());
  });
}

void Locker::fail(Attempt& attempt, const Status& failure) {
  if (failure.code == Code::kExpired) sessions_.keep_record(attempt.locks.id);
  attempt.locks.hold.reset();
  const bool lease_lapsed = failure.code == Code::kConflict;
  lease_lapsed ? lock(attempt.scope, attempt.locks.is_brief(), attempt.done)
               : attempt.done(failure);
}

Hold Locker::queue_for(const Scope& scope, const std::optional<CallId>& held) {
  const auto covered = held ? wanted_.find(*held) : wanted_.end();
  const auto is_held = [&](GroupId group, ArrayId array) {
    if (covered == wanted_.end() || !covered->second.contains(group)) return false;
    return std::ranges::binary_search(covered->second.at(group), array);
  };
  // A user may have no right to any other kind.
  const Locks locks = open(scope, !cluster_.options().user.empty());
  // One array to a message, since a group takes a message's arrays one after another.
  std::vector<blocks::Lock> requests;
  for (const auto& [group, arrays] : wanted_.at(locks.id)) {
    for (const ArrayId array : arrays) {
      if (!is_held(group, array)) requests.push_back(request(group, locks.id, {array}));
    }
  }
  cluster_.call_all(requests, [](const Result<std::vector<Nothing>>&) {});
  return locks.hold;
}

Locks Locker::open(const Scope& scope, bool is_brief) {
  const CallId id = sessions_.open(is_brief ? blocks::kBriefLock : GroupId{});
  std::set<GroupId> groups;
  for (const auto& [group, arrays] : wanted_[id] = by_group(scope)) groups.insert(group);
  return {id, leases_.hold_locks(id, std::move(groups), [this, id] { unlock(id); })};
}

void Locker::unlock(const CallId& id) {
  std::vector<blocks::Unlock> requests;
  for (const auto& [group, arrays] : wanted_.at(id)) requests.push_back({group, id});
  wanted_.erase(id);
  send_unlocks(requests, [this, id, finished = background_.start()] {
    sessions_.close(id);
    finished();
  });
}

// A group that split while it was locked has passed the lock on to its children.
void Locker::send_unlocks(const std::vector<blocks::Unlock>& requests, Task done) {
  cluster_.call_all(requests, [this, requests, done = std::move(done)](
                                  const Result<std::vector<Nothing>>& unlocked) {
    if (unlocked.code() != Code::kSplit) return done();
    std::vector<blocks::Unlock> to_children;
    for (const blocks::Unlock& request : requests) {
      const catalog::GroupRange children = catalog::children_of(cluster_.map(), request.group);
      for (std::uint32_t child = children.first; child < children.end(); ++child)
        to_children.push_back({GroupId{child}, request.id});
    }
    send_unlocks(to_children, done);
  });
}

blocks::Lock Locker::request(GroupId group, const CallId& id, std::vector<ArrayId> arrays) const {
  return {group, id, sessions_.oldest(id), std::move(arrays)};
}

}  // namespace tarn::store
