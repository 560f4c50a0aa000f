// The thread_local and threadprivate variables of an OpenMP team's other threads.
//
// They go to the workers as the calling thread's do, and come back from a serial launch. A worker's
// own threads come and go, so each takes its values as it enters a region.
#pragma once

#include <absl/functional/function_ref.h>

#include <mutex>
#include <set>

#include "process_state/ambient/thread_locals.hpp"

namespace tarn::ambient {

// What __cxa_thread_atexit was given on one of a body's team.
struct MembersDestructor {
  std::size_t member = 0;
  globals::Address function = 0;
  globals::Address distance = 0;  // Of its argument, from the thread pointer.
  globals::Address module = 0;
  TARN_FIELDS(member, function, distance, module)
};

struct TeamValues {
  static constexpr std::size_t kMostBytes = std::size_t{16} << 20;

  std::vector<std::vector<ThreadValues>> members;  // From thread 1 on. The rest are as new.
  bool is_withheld = false;                        // They take more than kMostBytes.
  std::vector<MembersDestructor> destructors;      // That the caller's threads don't have yet.
  TARN_FIELDS(members, is_withheld, destructors)

  // Outside any region: those of the calling thread's team.
  static TeamValues capture();
  void install() const;
  // Where these copies lie. They may point to heap blocks.
  std::vector<globals::Range> places() const;
};

// In the caller, on each thread of a region that is not nested.
void note_callers_member();

// What one thread's regions start from and leave, in one launch.
class KeptTeam {
 public:
  explicit KeptTeam(const TeamValues& callers) : callers_(callers) {}

  // On a thread of the team other than the first. Returns whether `region` changed its variables.
  bool run_as_member(absl::FunctionRef<void()> region);

  // From within that. The variable outlasts this thread, so the caller's is to destroy it.
  void leave_destructor(void (*destroy)(void*), void* object, void* module);

  // Between regions.
  bool has_changed() const { return changed_.has_value(); }
  const TeamValues& values() const { return changed_ ? *changed_ : callers_; }
  // Where threads have had the variables.
  std::vector<globals::Range> used_places() const { return {places_.begin(), places_.end()}; }

 private:
  const TeamValues& callers_;
  std::mutex mutex_;
  std::optional<TeamValues> changed_;
  std::set<globals::Range> places_;
};

}  // namespace tarn::ambient
