// Times that a file gives in another form than numbers along a dimension.
#pragma once

#include "files/dataset.hpp"

namespace tarn::files {

// For a field that has no time axis. Dates in text, such as "2020-01-31T06:00", become a coordinate
// of numbers, and a single time becomes a new first axis. Returns whether it added an axis.
bool find_times_in_other_forms(Field& field);

}  // namespace tarn::files
