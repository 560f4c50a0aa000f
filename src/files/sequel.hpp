// Whether files carry on where an array ends, and what they make of its description.
#pragma once

#include "files/dataset.hpp"
#include "files/warnings.hpp"

namespace tarn::files {

// Throws unless the field's first axis is time, and its times increase. Gives a variable of
// times a type that can take missing ones.
void prepare_to_grow(Field& field);

// Throws if the array is a mask, and any value is neither 0 nor 1.
void check_fits_mask(const Variable& array, const Values& values);

// Makes `array` the field of the longer array. Throws unless `later` agrees with it, and its times
// come after the array's.
void append_to(Field& array, Field later, Warnings& warnings);

}  // namespace tarn::files
