// Which attributes a field keeps when more values join it, from files or from Python.
#pragma once

#include "files/dataset.hpp"
#include "files/warnings.hpp"

namespace tarn::files {

// Leaves `whole` with the attributes that are true of `next` too, and with what only `next` says of
// the numbers' meaning. An array may have attributes from its owner, so with `is_array` the
// variable keeps those that `next` lacks, and there is a warning for each that it loses.
void merge_attributes(Field& whole, const Field& next, bool is_array, Warnings& warnings);

// Whether it has the mark by which xarray reads it as booleans.
bool is_mask(const Variable& variable);
// The same for durations. That mark also says in which of NumPy's units to decode them.
bool is_duration(const Variable& variable);

}  // namespace tarn::files
