#include "worker/ambient/settings.hpp"

#include <cerrno>
#include <cfenv>

#include "worker/ambient/exception_flags.hpp"

extern "C" [[gnu::weak]] int omp_get_max_threads();

namespace tarn::ambient {

// Traps are no part of the modes, as the runtime's own arithmetic runs under those too.
ThreadState ThreadState::capture() {
  return {without_traps(current_modes()),
          std::fetestexcept(FE_ALL_EXCEPT),
          errno,
          capture_thread_locals(),
          enabled_traps(),
          flag_knowledge.cleared,
          flag_knowledge.unknown};
}

void ThreadState::go_on_from(const ThreadState& left) {
  modes = left.modes;
  exception_flags = left.exception_flags;
  error_number = left.error_number;
  thread_locals = left.thread_locals;
  formats = left.formats;
}

void ThreadState::install() const {
  assign_thread_locals(thread_locals);
  if (formats) set_formats(*formats);
  const int traps = fegetexcept();
  set_modes(modes);
  std::feclearexcept(FE_ALL_EXCEPT);
  fesetexcept(exception_flags & ~traps);  // The x87 would trap at once.
  feenableexcept(traps);
  errno = error_number;
}

Settings Settings::capture() {
  return {ThreadState::capture(), capture_process_state(),
          omp_get_max_threads != nullptr ? omp_get_max_threads() : 0};
}

}  // namespace tarn::ambient
