// The thread_local and threadprivate variables of an OpenMP team's other threads.
//
// They go to the workers as the calling thread's do. A worker's own threads come and go, so each
// takes its values as it enters a region.
#pragma once

#include <absl/functional/function_ref.h>

#include "process_state/ambient/thread_locals.hpp"

namespace tarn::ambient {

struct TeamValues {
  static constexpr std::size_t kMostBytes = std::size_t{16} << 20;

  std::vector<std::vector<ThreadValues>> members;  // From thread 1 on. The rest are as new.
  bool is_withheld = false;                        // They take more than kMostBytes.
  TARN_FIELDS(members, is_withheld)

  // Outside any region: those of the calling thread's team.
  static TeamValues capture();
  // In a worker, on a thread of a team other than the first. Gives whether `region` changed them.
  bool run_as_member(absl::FunctionRef<void()> region) const;
  // Where these copies lie. They may point to heap blocks.
  std::vector<globals::Range> places() const;
};

// In the caller, on each thread of a region that is not nested.
void note_callers_member();

}  // namespace tarn::ambient
