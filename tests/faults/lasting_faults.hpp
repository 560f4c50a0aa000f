// Faults that leave every block a majority, and that last until they are lifted. No caller may get
// an error from one, or wait for its end.
#pragma once

#include <span>

#include "faults/rig.hpp"

namespace tarn::faults {

struct Inflicted {
  std::function<void()> lift;
  // Whether `tarn status --json` says what is wrong.
  std::function<bool(const nlohmann::json&)> is_shown;
  // Whether the victim's metrics do, if there is one for this fault. It needs RigOptions::metrics.
  std::function<bool()> is_in_metrics = nullptr;
};

struct LastingFault {
  const char* name;
  int nodes;
  int machines;
  // Each `turn` has another victim. The first has the catalog's leader.
  Inflicted (*inflict)(Rig& rig, int turn);
  bool installed = false;  // As in RigOptions.
};

std::span<const LastingFault> lasting_faults();

// Starts callers of every kind, with every policy.
void start_mixed_load(Rig& rig);

}  // namespace tarn::faults
