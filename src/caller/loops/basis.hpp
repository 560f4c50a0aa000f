// What a chain of steps stands on: a snapshot, the locks taken before it, and its own commits
// since.
#pragma once

#include <optional>
#include <set>
#include <vector>

#include "caller/loops/program.hpp"

namespace tarn::loops {

// How much of the program's data a snapshot covers. Empty means all.
struct Reach {
  std::optional<Slot> array;
  std::optional<std::set<GroupId>> groups;
  Task when_wrong;  // Set if `groups` is a guess, which is then dropped and not widened.
  std::optional<std::vector<Slot>> likely;  // A guess at its arrays, which is dropped likewise.
  std::map<Slot, Arrays::Pointer> fixed;    // If there are any, they stand in for the program's.
  // Those of earlier bases. A replay needs them, though their handles may have ended.
  std::map<Slot, Arrays::Pointer> temporaries;
};

struct HeldLocks {
  std::optional<store::Locks> lasting;
  std::optional<store::Locks> brief;  // On arrays that the user may only read.

  std::optional<CallId> id() const {
    return lasting ? lasting->id : brief ? std::optional(brief->id) : std::nullopt;
  }
  // Asks the store whether the lasting ones have let another locker in.
  bool have_lapsed(Program& program) const;
};

struct Basis {
  Arrays::Census arrays;
  store::Snapshot snapshot;
  std::vector<CallId> own;
  HeldLocks locks;
  std::vector<NodeId> leaders;  // As the snapshot found them. Empty once they have been used.

  Status refusal;  // Why some arrays are left out: the user may no longer read them, or their
                   // handles are of a lost history.

  bool is_guess = false;  // It has only the likely arrays.

  // Says so, in the outcome of an operation that used one of those, or may have.
  void explain(worker::Outcome& outcome) const;
  blocks::HandleLengths lengths() const;
  // The claim that these blocks are still as the chain sees them.
  store::Unchanged claim(blocks::BlockSets blocks) const;
  // Asks the store whether that holds. kConflict if not.
  Status validate(Program& program, const blocks::BlockSets& read) const;
};

// Of all the groups, by number.
std::vector<NodeId> present_leaders(Program& program);

// Arrays whose writers are to be kept out.
struct Locked {
  std::set<ArrayId> arrays;
  bool may_be_brief = false;  // On those that the user may only read.
};

// Locks `locked`, unless `locks` are given, and then takes a snapshot. Forgets arrays that are
// gone, and leaves out those that the store refuses. A `lasting` snapshot outlasts the
// program's being suspended or cut off from the start.
Result<Basis> take_basis(Program& program, const Reach& reach, const Locked& locked,
                         const HeldLocks& locks, bool lasting);

}  // namespace tarn::loops
