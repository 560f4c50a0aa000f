// What a plain loop's first iteration would inherit from the thread that runs it, besides globals.
#pragma once

#include "worker/ambient/modes.hpp"
#include "worker/ambient/process.hpp"
#include "worker/ambient/thread_locals.hpp"

namespace tarn::ambient {

struct ThreadState {
  Modes modes = Modes::kDefault;
  int exception_flags = 0;
  int error_number = 0;
  std::vector<ThreadValues> thread_locals;
  TARN_FIELDS(modes, exception_flags, error_number, thread_locals)

  // The calling thread's.
  static ThreadState capture();
  // Makes it the calling thread's, but for which operations trap.
  void install() const;
};

struct Settings {
  ThreadState thread;
  ProcessState process;
  TARN_FIELDS(thread, process)

  static Settings capture() { return {ThreadState::capture(), capture_process_state()}; }

  // Whether a new thread would compute the same.
  bool is_as_new() const { return thread.modes == Modes::kDefault && thread.thread_locals.empty(); }
};

}  // namespace tarn::ambient
