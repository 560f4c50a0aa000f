// What becomes of the cells for which a file stores nothing.
#pragma once

#include "files/dataset.hpp"
#include "tarn/files.hpp"

namespace tarn::files {

// Takes a region's decoded values. Those in gaps that are not missing already stay as they are, or
// become missing, as `chosen` says. Throws if it doesn't say. Integers become float64 if need be.
Values with_gaps_settled(Values decoded, const Gaps& gaps, const std::string& name,
                         Readings::Fill chosen);

bool has_gaps(const Reader& reader, const Stored& variable);

}  // namespace tarn::files
