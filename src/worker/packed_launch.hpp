// A launch for many nodes. Each is told of all the others, so plain ones would cost the square of
// their number in bytes. The lists are regular, and their differences compress to almost nothing.
#pragma once

#include "worker/protocol/launches.hpp"

namespace tarn::worker {

struct PackedLaunch {
  static constexpr net::Method kMethod = 609;
  static constexpr net::Lane kLane = net::Lane::kControl;
  Buffer compressed;
  // These of its job, if they are large.
  Buffer packed;
  Buffer globals;
  TARN_FIELDS(compressed, packed, globals)
  using Reply = Outcome;

  static PackedLaunch of(StartLaunch launch);
  Result<StartLaunch> unpacked() const;
};

}  // namespace tarn::worker
