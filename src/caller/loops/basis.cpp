#include "caller/loops/basis.hpp"

#include <algorithm>

#include "worker/stray.hpp"

namespace tarn::loops {
namespace {

store::Scope scope_of(const Arrays::Census& arrays, const Reach& reach,
                      const catalog::ClusterMap& map) {
  std::set<GroupId> heirs;  // Of those that have split since the reach was worked out.
  for (const GroupId group : reach.groups.value_or(std::set<GroupId>{})) {
    const catalog::GroupRange range = catalog::heirs_of(map, group);
    for (std::uint32_t heir = range.first; range.count > 1 && heir < range.end(); ++heir)
      heirs.insert(GroupId{heir});
  }
  store::Scope scope;
  for (const auto& [slot, array] : arrays.live) {
    std::vector<GroupId> groups;
    std::ranges::copy_if(array->groups, std::back_inserter(groups), [&](GroupId group) {
      return !reach.groups || reach.groups->contains(group) || heirs.contains(group);
    });
    if (!groups.empty() && !array->spec.is_transient()) scope[array->spec.id] = std::move(groups);
  }
  return scope;
}

std::vector<NodeId> leaders_in(const store::Client& store) {
  std::vector<NodeId> nodes(store.map().groups.size());
  for (std::uint32_t group = 0; group < nodes.size(); ++group)
    nodes[group] = store.leader_of(GroupId{group});
  return nodes;
}

Status take_snapshot(Program& program, const store::Scope& scope, bool lasting, Basis& basis) {
  if (scope.empty()) return {};
  return program.connection
      ->ask([&](store::Client& store, const Done<>& done) {
        store.snapshot(scope, basis.lengths(), basis.locks.id(),
                       [&, done](Result<store::Snapshot> snapshot) {
                         if (!snapshot.ok()) return done(snapshot.status());
                         if (lasting) store.announce_snapshots();
                         basis.snapshot = std::move(*snapshot);
                         basis.leaders = leaders_in(store);
                         done(Nothing{});
                       });
      })
      .status();
}

Result<store::Locks> lock_scope(Program& program, const store::Scope& scope) {
  return program.connection->ask<store::Locks>(
      [&](store::Client& store, auto done) { store.lock(scope, std::move(done)); });
}

// Forgets the arrays that are gone, and notes those that the store refuses. Returns whether
// there were any. It halves the scope, which may have thousands of arrays.
bool find_lost(Program& program, const store::Scope& scope, const Locked& locked, Basis basis,
               std::map<ArrayId, Status>& refused) {
  std::erase_if(basis.arrays.live,
                [&](const auto& entry) { return !scope.contains(entry.second->spec.id); });
  Status status = take_snapshot(program, scope, false, basis);
  // Its gate may have heard of its removal before its groups.
  const bool asks_gate =
      !basis.locks.id() &&
      std::ranges::any_of(locked.arrays, [&](ArrayId array) { return scope.contains(array); });
  if (status.ok() && !asks_gate) return false;
  if (scope.size() > 1) {
    const auto middle = std::next(scope.begin(), std::ssize(scope) / 2);
    const bool is_in_first = find_lost(program, {scope.begin(), middle}, locked, basis, refused);
    return find_lost(program, {middle, scope.end()}, locked, basis, refused) || is_in_first;
  }
  const ArrayId array = scope.begin()->first;
  if (status.ok() && lock_scope(program, {{array, {}}}).code() == Code::kNotFound)
    status = {Code::kNotFound};
  if (status.code == Code::kNotFound) program.arrays.forget(array);
  if (status.code == Code::kDenied) refused[array] = status;
  return status.code == Code::kNotFound || status.code == Code::kDenied;
}

// Forgets the arrays whose creation a restore has undone, unless that is all of them. Returns
// whether it did.
bool forget_unknown(Program& program, const store::Scope& scope) {
  std::set<ArrayId> arrays;
  for (const auto& [array, groups] : scope) arrays.insert(array);
  const auto known = program.connection->ask<catalog::NamesOf::Reply>(
      [&](store::Client& store, auto done) { store.names_of(arrays, std::move(done)); });
  if (!known.ok() || known->empty() || known->size() == arrays.size()) return false;
  for (const ArrayId array : arrays) {
    if (!known->contains(array)) program.arrays.forget(array);
  }
  return true;
}

// The brief locks come first. They end by themselves, so waiting for the others can't deadlock.
Result<HeldLocks> lock_as_allowed(Program& program, const store::Scope& scope) {
  store::Scope writable;
  store::Scope readable;
  for (const auto& [array, groups] : scope) {
    const Status gate = lock_scope(program, {{array, {}}}).status();
    if (!gate.ok() && gate.code != Code::kDenied) return gate;
    (gate.ok() ? writable : readable)[array] = groups;
  }
  HeldLocks held;
  if (!readable.empty()) {
    const auto locks = program.connection->ask<store::Locks>(
        [&](store::Client& store, auto done) { store.lock_briefly(readable, std::move(done)); });
    if (!locks.ok()) return locks.status();
    held.brief = *locks;
  }
  if (!writable.empty()) {
    const auto locks = lock_scope(program, writable);
    if (!locks.ok()) return locks.status();
    held.lasting = *locks;
  }
  return held;
}

Result<HeldLocks> take_locks(Program& program, const store::Scope& scope, bool may_be_brief) {
  const auto locks = lock_scope(program, scope);
  if (locks.ok()) return HeldLocks{.lasting = *locks};
  if (locks.code() != Code::kDenied) return locks.status();
  if (may_be_brief) return lock_as_allowed(program, scope);
  return fault(Code::kDenied, "tarn::exclusive needs the right to write each array, and {}",
               locks.status().message);
}

Result<Basis> try_basis(Program& program, const store::Scope& scope, const Locked& locked,
                        Basis basis, bool lasting) {
  store::Scope to_lock = scope;
  std::erase_if(to_lock, [&](const auto& entry) { return !locked.arrays.contains(entry.first); });
  if (!basis.locks.id() && !to_lock.empty()) {
    Result<HeldLocks> locks = take_locks(program, to_lock, locked.may_be_brief);
    if (!locks.ok()) return locks.status();
    basis.locks = std::move(*locks);
  }
  if (Status status = take_snapshot(program, scope, lasting, basis); !status.ok()) return status;
  return basis;
}

}  // namespace

bool HeldLocks::have_lapsed(Program& program) const {
  const auto confirm = [&](store::Client& store, auto done) {
    store.confirm_locks(lasting->id, std::move(done));
  };
  return lasting && program.connection->ask(confirm).code() == Code::kConflict;
}

std::vector<NodeId> present_leaders(Program& program) {
  return *program.connection->ask<std::vector<NodeId>>(
      [](store::Client& store, const auto& done) { done(leaders_in(store)); });
}

Result<Basis> take_basis(Program& program, const Reach& reach, const Locked& locked,
                         const HeldLocks& locks, bool lasting) {
  // A right that was taken away may be back before find_lost() sees which it was.
  int unexplained_refusals_left = 20;
  std::map<ArrayId, Status> refused;
  while (true) {
    const auto only = reach.array ? std::vector{*reach.array} : reach.likely;
    Basis basis{.arrays = only ? program.arrays.census(*only) : program.arrays.census(),
                .locks = locks,
                .is_guess = reach.likely.has_value()};
    if (!reach.fixed.empty()) basis.arrays.live = reach.fixed;
    basis.arrays.live.insert(reach.temporaries.begin(), reach.temporaries.end());
    std::erase_if(basis.arrays.live, [&](const auto& entry) {
      return (reach.array && entry.first != *reach.array) ||
             (reach.groups && entry.second->spec.is_transient()) ||
             refused.contains(entry.second->spec.id);
    });
    if (!refused.empty()) basis.refusal = refused.begin()->second;
    const auto map = program.connection->map();
    basis.arrays = program.arrays.in_last_tier(std::move(basis.arrays), *map);
    const store::Scope scope = scope_of(basis.arrays, reach, *map);
    Result<Basis> taken = try_basis(program, scope, locked, basis, lasting);
    if (taken.code() == Code::kSplit) continue;
    if (taken.status().reason == Reason::kUnknownArray && reach.fixed.empty() &&
        forget_unknown(program, scope))
      continue;
    const bool may_be_lost =
        taken.code() == Code::kNotFound || (taken.code() == Code::kDenied && !reach.array);
    if (!may_be_lost || !reach.fixed.empty()) return taken;
    const bool tries_again = find_lost(program, scope, locked, basis, refused) ||
                             (taken.code() == Code::kDenied && unexplained_refusals_left-- > 0);
    if (!tries_again ||
        (!locked.may_be_brief && std::ranges::any_of(locked.arrays, [&](ArrayId array) {
          return refused.contains(array);
        })))
      return taken;
  }
}

void Basis::explain(worker::Outcome& outcome) const {
  // No failure is believed on a guess. And what a serial loop prints can't be taken back.
  if (is_guess && (outcome.failure || outcome.status.reason == Reason::kDeadHandle ||
                   outcome.status.code == Code::kNeedsSerial)) {
    outcome.status = worker::strayed_to({}).status;
    outcome.failure.reset();
  }
  if (refusal.ok()) return;
  if (outcome.status.reason == Reason::kDeadHandle) outcome.status = refusal;
  if (outcome.failure && outcome.failure->reason == Reason::kDeadHandle)
    outcome.failure->cause = refusal.message;
}

blocks::HandleLengths Basis::lengths() const {
  blocks::HandleLengths lengths;
  for (const auto& [slot, array] : arrays.live)
    if (!array->spec.is_transient()) lengths[array->spec.id] = array->stored_length;
  return lengths;
}

store::Unchanged Basis::claim(blocks::BlockSets blocks) const {
  store::Unchanged claim{.blocks = std::move(blocks), .own = own};
  const auto ask = [&](GroupId group) {
    if (const auto found = snapshot.index.find(group); found != snapshot.index.end())
      claim.since.insert(*found);
  };
  for (const auto& [slot, array] : arrays.live) {
    const auto found = claim.blocks.find(array->spec.id);
    if (found == claim.blocks.end()) continue;
    if (array->spec.is_transient()) {
      claim.blocks.erase(found);
      continue;
    }
    // Beyond a few blocks for each group, it is quicker to ask them all than to work out which.
    std::size_t left = 4 * array->groups.size();
    for (const auto& [begin, end] : found->second.runs())
      for (BlockNumber block = begin; block < end && left > 0; ++block, --left)
        ask(array->layout.group_of(block));
    if (left == 0) std::ranges::for_each(array->groups, ask);
  }
  return claim;
}

Status Basis::validate(Program& program, const blocks::BlockSets& read) const {
  return program.connection
      ->ask([&](store::Client& store, auto done) { store.validate(claim(read), std::move(done)); })
      .status();
}

}  // namespace tarn::loops
