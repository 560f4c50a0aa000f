#include "process_state/ambient/settings.hpp"

#include <cerrno>
#include <cfenv>

#include "process_state/ambient/exception_flags.hpp"
#include "process_state/ambient/threads.hpp"

namespace tarn::ambient {

// Traps are no part of the modes, as the runtime's own arithmetic runs under those too.
ThreadState ThreadState::capture() {
  ThreadState state{without_traps(current_modes()),
                    std::fetestexcept(FE_ALL_EXCEPT),
                    errno,
                    capture_thread_locals(),
                    enabled_traps(),
                    flag_knowledge.cleared,
                    flag_knowledge.unknown};
  state.openmp = OpenMpSettings::capture();
  return state;
}

bool ThreadState::is_as(const ThreadState& before) const {
  return modes == before.modes && thread_locals == before.thread_locals &&
         openmp == before.openmp && (exception_flags & before.watched_flags()) == 0;
}

void ThreadState::go_on_from(const ThreadState& left) {
  modes = left.modes;
  exception_flags = left.exception_flags;
  error_number = left.error_number;
  thread_locals = left.thread_locals;
  openmp = left.openmp;
}

void ThreadState::install() const {
  assign_thread_locals(thread_locals);
  openmp.install();
  const int traps = fegetexcept();
  set_modes(modes);
  std::feclearexcept(FE_ALL_EXCEPT);
  fesetexcept(exception_flags & ~traps);  // The x87 would trap at once.
  feenableexcept(traps);
  errno = error_number;
}

Settings Settings::capture() {
  Settings settings{ThreadState::capture(), capture_process_state()};
  settings.has_threads = has_callers_threads();
  return settings;
}

}  // namespace tarn::ambient
