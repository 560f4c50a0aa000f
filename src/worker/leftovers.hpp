// What bodies may leave in their worker with no objection at the time, as a later iteration may yet
// take it away. If any is there as a loop ends, the loop must run serially.
//
// A loop's end judges only the iterations that ran in that try. So no work may outlast its try
// while there is a leftover: a lot has an end of its own, and a seal asks here. Whatever else a
// loop's end comes to ask belongs here too.
#pragma once

#include "process_state/ambient/ambient.hpp"
#include "process_state/ambient/process.hpp"

namespace tarn::worker {

enum class Leftover : std::uint8_t {
  kNone,
  kFile,    // By that thread's bodies, in $TMPDIR.
  kFormat,  // By any, in a standard stream. It may be in use, unless all have ended.
};

inline Leftover find_leftover(const ambient::Ambient* thread) {
  if (thread != nullptr && thread->may_share_files()) return Leftover::kFile;
  return ambient::have_formats_changed() ? Leftover::kFormat : Leftover::kNone;
}

}  // namespace tarn::worker
