// Whether files carry on where an array ends, and what they make of its description.
#pragma once

#include "files/dataset.hpp"
#include "files/warnings.hpp"

namespace tarn::files {

// Throws unless the field's first axis is time, and its times increase.
void check_can_grow(const Field& field);

// Makes `array` the field of the longer array. Throws unless `later` agrees with it, and its times
// come after the array's.
void append_to(Field& array, Field later, Warnings& warnings);

}  // namespace tarn::files
