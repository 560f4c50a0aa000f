// What this program has done to arrays outside named steps. The catalog sees no writes, and needs
// this to tell whether a job's steps may be skipped: see docs/internals/named-steps.md.
#pragma once

#include "caller/loops/arrays.hpp"
#include "store/catalog/jobs.hpp"
#include "worker/array_effects.hpp"

namespace tarn::loops {

// Any thread may call it.
class OwnChanges {
 public:
  void note_saved(const Arrays& arrays, const worker::ArrayEffects& effects, bool is_named);
  // Outside any step, of consecutive elements.
  void note_elements(const KnownArray& array, Index position, Index count, bool is_assigned);
  // The program has removed or replaced whatever had the name.
  void note_clearing(const std::string& name, bool had_array);
  // It has asked whether such names have arrays, so it may clear one only because it has none.
  void note_search(const std::string& prefix);
  void forget(ArrayId array);

  // Whether all of it has been overwritten since a named step of this program's wrote it.
  bool is_overwritten(ArrayId array) const;
  // Those that were not read before that, unless the program has since accepted the job.
  std::set<ArrayId> begin_step_of(const std::string& job);
  catalog::Cleared accept(const std::string& job);

 private:
  struct Use {
    RangeSet blocks;  // Those that are overwritten.
    RangeSet elements;
    bool was_read = false;
    bool is_overwritten = false;
  };

  void note_whole(ArrayId array, Use& use);

  mutable std::mutex mutex_;
  std::map<ArrayId, Use> uses_;
  std::set<ArrayId> reset_;
  catalog::Cleared cleared_;                           // Since the last named step began.
  std::set<std::string> searched_;                     // Likewise.
  std::map<std::string, std::set<ArrayId>> accepted_;  // What `reset_` then held, by job.
};

OwnChanges& own_changes();

// Whether a step with these effects leaves nothing in the array that depends on its old values.
bool renews(const worker::ArrayEffects& effects, const KnownArray& array);

}  // namespace tarn::loops
