// What bodies have done to their processes, which the caller's must seem to have had done to it.
#pragma once

#include <optional>
#include <vector>

#include "process_state/ambient/made_time.hpp"
#include "process_state/ambient/settings.hpp"
#include "process_state/ambient/used_files.hpp"
#include "worker/diagnostics/output.hpp"
#include "worker/math_error.hpp"

namespace tarn::worker {

// One worker's part of a serial loop. See segments.hpp.
struct Segment {
  Index first = 0;
  std::uint64_t entry = 0;  // Fingerprints of the bodies' state.
  std::uint64_t exit = 0;
  TARN_FIELDS(first, entry, exit)
};

struct ProcessEffects {
  Buffer statics;  // What bodies wrote to static variables, for the caller.
  std::optional<ambient::ThreadState> thread;  // As a serial launch has left it.
  MathError math_error;                        // The latest.
  ambient::MadeTime made_time;
  int raised_flags = 0;  // By a parallel launch, if the program may read them without a call.
  std::vector<Segment> segments;
  diagnostics::Output output;
  ambient::UsedFiles files;
  TARN_FIELDS(statics, thread, math_error, made_time, raised_flags, segments, output, files)

  void add(ProcessEffects other);
};

}  // namespace tarn::worker
