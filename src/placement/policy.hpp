// The value of TARN_POLICY.
#pragma once

#include <cstdint>
#include <string_view>

#include "base/status.hpp"

namespace tarn::placement {

struct Policy {
  enum class Kind : std::uint8_t { kAdaptive, kFraction, kRandom };
  Kind kind = Kind::kAdaptive;
  double shipped = 0;  // For kFraction: 1 is `ship`, and 0 is `fetch`.
  // Of a step's loops, where they could run in the program. Workers are not told.
  enum class Place : std::uint8_t { kAdaptive, kWorkers, kProgram, kRandom };
  Place place = Place::kAdaptive;
  std::uint64_t thresholds = 0;  // Their seed. See base/thresholds.hpp.
  TARN_FIELDS(kind, shipped, thresholds)
};

Result<Policy> parse_policy(std::string_view text);

}  // namespace tarn::placement
