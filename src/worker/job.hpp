// What a launch runs.
#pragma once

#include <limits>
#include <optional>
#include <string>

#include "base/scheduler.hpp"
#include "process_state/ambient/settings.hpp"
#include "worker/code_address.hpp"

namespace tarn::worker {

using detail::Bits;
using detail::Point4;
using detail::Slot;

// The most bytes in a body with its arguments, or in a result.
inline constexpr std::size_t kMaxPackedBytes = std::size_t{512} << 20;

struct Failure {
  Index iteration = 0;  // Its row-major position.
  std::string cause;
  bool crashed = false;  // The worker can't be trusted any more.
  Reason reason = Reason::kNone;
  bool is_overrun = false;  // It has not failed, but lower ones are to run without it.
  // The program may have memory there, or a larger stack.
  std::uint64_t bad_address = 0;
  bool has_overflowed = false;
  TARN_FIELDS(iteration, cause, crashed, reason, is_overrun, bad_address, has_overflowed)
};

// An iteration that has kept its thread for long. It may be waiting for a lower one to set a
// global, and that for the thread.
struct Overrun {
  static constexpr Index kOfTile = std::numeric_limits<Index>::max();  // Whose index is not known.
  // How often a stencil or a single call is asked about one.
  static constexpr Duration kBetweenLooks = std::chrono::milliseconds(250);

  Index iteration = 0;
  std::int64_t ns = 0;
  TARN_FIELDS(iteration, ns)
};

// What to run: all that the caller needs to keep in order to run it again.
struct Job {
  CodeAddress kernel;
  Buffer packed;
  Buffer globals;
  std::uint64_t mathematics = 0;  // The caller's fingerprint.
  ambient::Settings ambient;
  bool is_rehearsal = false;  // See execute/rehearsal.hpp.
  bool is_replay = false;     // Only its writes to arrays count.
  // Of a try that was cut short. A parallel launch then runs only the iterations before it.
  std::optional<Failure> known_failure;
  // If set, a parallel launch is cut short for an Overrun of a higher iteration than this.
  std::optional<Index> watched_after;
  TARN_FIELDS(kernel, packed, globals, mathematics, ambient, is_rehearsal, is_replay, known_failure,
              watched_after)
};

}  // namespace tarn::worker
