// What one worker is doing for a workspace, at one instant.
#pragma once

#include <cstdint>
#include <optional>

#include "base/ids.hpp"
#include "base/wire.hpp"

namespace tarn::placement {

struct Stance {
  bool has_work = false;          // In a launch, a save or a read.
  std::uint32_t running = 0;      // Of its threads.
  std::optional<NodeId> awaited;  // Has had its oldest unanswered call.
  std::int64_t processor_ns = 0;  // That its process has had so far.
  TARN_FIELDS(has_work, running, awaited, processor_ns)
};

}  // namespace tarn::placement
