// Whether the values that a program appends go with an array, by the rules for files.
#pragma once

#include "files/dataset.hpp"
#include "files/labels/growing.hpp"

namespace tarn::files {

// Throws if attributes that came with the new values of the label `name`, or of the variable if
// that is empty, give them another meaning than the array's. What either side leaves unsaid agrees.
void check_meaning(const Field& array, const std::string& name, const TypedAttributes& given);

// Throws if the array's times increase, and the new ones would not carry that on.
void check_times(const Field& array, const labels::NewElements& more);

}  // namespace tarn::files
