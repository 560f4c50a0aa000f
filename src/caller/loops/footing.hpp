// A chain's present basis, and what its next one must cover and lock.
#pragma once

#include "caller/loops/basis.hpp"

namespace tarn::loops {

Status conflict();

// Members that take the program wait for the cluster. `effects` are those of a step's log.
class Footing {
 public:
  // As for Chain.
  Footing(Reach reach, std::set<ArrayId> exclusive, bool may_be_brief);

  // Only once it has had one.
  Basis& basis() { return basis_; }
  // Rises with each basis.
  std::uint64_t number() const { return number_; }
  bool is_stale() const { return is_stale_; }
  bool is_exclusive() const { return !listed_.empty(); }
  bool has_brief_locks() const { return basis_.locks.brief.has_value(); }
  bool can_widen() const { return reach_.groups || reach_.likely; }
  // Whether it should cover all the program's arrays, and one has been opened since.
  bool lacks_arrays(const Arrays& arrays) const;

  void mark_stale() { is_stale_ = true; }
  // Nodes no longer have all of the snapshot.
  void mark_lost() { is_lost_ = is_stale_ = true; }
  // To that group, or else to all.
  void widen(std::optional<GroupId> group);
  // The next basis is taken under locks on all that the step has used.
  void lock_more(const worker::ArrayEffects& effects);
  // The next basis is taken under new locks on the same arrays.
  void lock_anew() { locks_are_stale_ = true; }
  void drop_locks();

  Result<Basis> take_next(Program& program, bool lasting);
  void move_to(Basis next);

  // The fault to report, if an exclusive array that the step has read has changed.
  Status check_locks(Program& program, const worker::ArrayEffects& effects) const;
  // For a step that has read something that has changed.
  Status explain_conflict(Program& program, const worker::ArrayEffects& effects,
                          bool only_reads) const;

 private:
  Status lost_locks() const;

  Reach reach_;
  const bool may_be_brief_;
  const std::set<ArrayId> listed_;
  std::set<ArrayId> locked_ = listed_;
  std::set<ArrayId> guarded_ = listed_;  // Unless the chain has ever let go of them.
  Basis basis_;
  std::uint64_t number_ = 0;
  bool is_stale_ = true;
  bool is_lost_ = false;
  bool locks_are_stale_ = false;
};

}  // namespace tarn::loops
