// Sees every OpenMP region of the program's own modules start, and gives a body the settings that
// main has. So a region has the same team wherever it runs.
#pragma once

#include <absl/functional/function_ref.h>

#include "base/status.hpp"
#include "process_state/ambient/settings.hpp"

namespace tarn::openmp {

using Work = absl::FunctionRef<void()>;
// Has each thread of a team do the work, and waits for them all.
using Fork = absl::FunctionRef<void(Work)>;
// `threads` is what the region has asked for, or 0.
using RunRegion = void (*)(Fork fork, Work region, unsigned threads);

// Once, before main or any body runs. Regions are then left to `run`.
void hook_own_modules(RunRegion run);

bool is_in_region();
// Whether this is a team's thread, and not the one that started it.
bool is_other_member();
// On each thread of a team. Tasks that are left would otherwise run after its share has ended.
void finish_tasks();

// In the caller.

// While one lives, its thread runs the tasks that it makes, unless they are for a team that it has
// started since. An older team is no part of the step or loop that the thread has begun.
class OwnTasks {
 public:
  OwnTasks();
  OwnTasks(const OwnTasks&) = delete;
  ~OwnTasks();

 private:
  const int outer_level_;
};

void describe_teams(ambient::Settings& settings);
bool has_had_team();

// In a worker.

// Before a launch's bodies run.
void adopt(const ambient::Settings& settings);
// Whether bodies can run beside the OpenMP library that the program has, if any.
Status check_runtime();
// Runs a body's region. If that has a team, it does so through `in_team`.
void run_bodys_region(const ambient::Settings& mains, Fork fork, Work region, unsigned threads,
                      void (*in_team)(Fork, Work));

}  // namespace tarn::openmp
