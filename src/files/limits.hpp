// The valid limits of a variable, and whether they are in stored or in unpacked units.
#pragma once

#include "files/encoding.hpp"

namespace tarn::files {

inline constexpr std::array kLimitAttributes = {"valid_min", "valid_max", "valid_range"};

// Sets the encoding's stored type, which limits may show to be unsigned, and its ranges. It must
// have its scale and offset. Throws for limits that are not numbers, or allow no value.
void read_limits(const Stored& variable, Readings::Limits chosen, Encoding& encoding);

}  // namespace tarn::files
