// What a plain loop's first iteration would inherit from the thread that runs it, besides globals.
#pragma once

#include <set>
#include <string>

#include "worker/ambient/hidden_state.hpp"
#include "worker/ambient/modes.hpp"
#include "worker/ambient/own_files.hpp"
#include "worker/ambient/process.hpp"
#include "worker/ambient/team_values.hpp"
#include "worker/ambient/thread_locals.hpp"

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
  OwnFiles own_files;                    // capture() leaves it empty.
  std::set<std::string> missed_files;    // That a serial launch did not find in its $TMPDIR.
  std::optional<StreamFormats> formats;  // If a serial launch has changed them.
  TeamValues team;                       // capture() leaves it empty.
  HiddenState hidden;
  TARN_FIELDS(modes, exception_flags, error_number, thread_locals, traps, cleared_flags,
              unknown_flags, own_files, missed_files, formats, team, hidden)

  // Those that a loop can't raise without its caller noticing.
  int watched_flags() const { return traps | (cleared_flags & ~exception_flags); }

  // The calling thread's.
  static ThreadState capture();
  // Takes on what a serial launch has left.
  void go_on_from(const ThreadState& left);
  // Makes it the calling thread's, but for which operations trap.
  void install() const;
};

// What the environment has told OpenMP. It holds for any new thread, all through the program.
struct OpenMpDefaults {
  int threads = 0;  // 0 unless the program uses OpenMP.
  int levels = 0;
  int thread_limit = 0;
  TARN_FIELDS(threads, levels, thread_limit)
};

struct Settings {
  ThreadState thread;
  ProcessState process;
  int openmp_threads = 0;  // 0 unless the program uses OpenMP.
  bool has_teams = false;  // The program may have learnt the size of one.
  int team_levels = 0;     // How deep teams may nest.
  // What OMP_NUM_THREADS makes `openmp_threads` within one region, within two, and so on.
  std::vector<int> inner_threads;
  OpenMpDefaults openmp_defaults;
  std::pair<int, int> openmp_schedule;  // The kind and chunk of schedule(runtime).
  bool has_threads = false;             // Main has started some, which bodies may wait for.
  TARN_FIELDS(thread, process, openmp_threads, openmp_defaults, has_teams, team_levels,
              inner_threads, openmp_schedule, has_threads)

  static Settings capture();

  // Whether a new thread would compute the same.
  bool is_as_new() const {
    return thread.modes == Modes::kDefault && thread.thread_locals.empty() &&
           thread.watched_flags() == 0;
  }
};

}  // namespace tarn::ambient
