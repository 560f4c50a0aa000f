// What a plain loop's first iteration would inherit from the thread that runs it, besides globals.
#pragma once

#include <limits>
#include <string>

#include "process_state/ambient/modes.hpp"
#include "process_state/ambient/openmp_settings.hpp"
#include "process_state/ambient/process.hpp"
#include "process_state/ambient/team_values.hpp"
#include "process_state/ambient/thread_locals.hpp"

namespace tarn::ambient {

struct ThreadState {
  Modes modes = Modes::kDefault;
  int exception_flags = 0;
  int error_number = 0;
  std::vector<ThreadValues> thread_locals;
  // Sets of exception flags: see exception_flags.hpp.
  int traps = 0;
  int cleared_flags = 0;
  int unknown_flags = 0;
  TeamValues team;  // capture() leaves it empty.
  OpenMpSettings openmp;
  TARN_FIELDS(modes, exception_flags, error_number, thread_locals, traps, cleared_flags,
              unknown_flags, team, openmp)

  // Those that a loop can't raise without its caller noticing.
  int watched_flags() const { return traps | (cleared_flags & ~exception_flags); }

  // Whether a later iteration would find nothing changed since `before`.
  bool is_as(const ThreadState& before) const;

  // The calling thread's.
  static ThreadState capture();
  // Takes on what a serial launch has left.
  void go_on_from(const ThreadState& left);
  // Makes it the calling thread's, but for which operations trap.
  void install() const;
};

// What the environment has told OpenMP. It holds for any new thread, all through the program.
struct OpenMpDefaults {
  OpenMpSettings settings;
  int thread_limit = std::numeric_limits<int>::max();
  TARN_FIELDS(settings, thread_limit)
};

struct Settings {
  ThreadState thread;
  ProcessState process;
  int callers_teams = 0;  // How many teams the caller is in.
  // What OMP_NUM_THREADS makes the number of threads within one region, within two, and so on.
  std::vector<int> inner_threads;
  OpenMpDefaults openmp_defaults;
  bool has_threads = false;  // Main has started some, which bodies may wait for.
  TARN_FIELDS(thread, process, openmp_defaults, callers_teams, inner_threads, has_threads)

  static Settings capture();

  // Whether a new thread would compute the same.
  bool is_as_new() const {
    return thread.modes == Modes::kDefault && thread.thread_locals.empty() &&
           thread.watched_flags() == 0;
  }
};

}  // namespace tarn::ambient
