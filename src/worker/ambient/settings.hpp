// What a plain loop's first iteration would inherit from the thread that runs it, besides globals.
#pragma once

#include "worker/ambient/modes.hpp"
#include "worker/ambient/process.hpp"
#include "worker/ambient/thread_locals.hpp"

namespace tarn::ambient {

struct Settings {
  Modes modes = Modes::kDefault;
  int exception_flags = 0;
  int error_number = 0;
  std::vector<ThreadValues> thread_locals;
  ProcessState process;
  TARN_FIELDS(modes, exception_flags, error_number, thread_locals, process)

  // The calling thread's.
  static Settings capture();

  // Whether a new thread would compute the same.
  bool is_as_new() const { return modes == Modes::kDefault && thread_locals.empty(); }
};

}  // namespace tarn::ambient
