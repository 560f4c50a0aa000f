// Whether files carry on where an array ends, and what they add to its coordinates.
#pragma once

#include "files/dataset.hpp"
#include "files/labels/growing.hpp"
#include "files/warnings.hpp"

namespace tarn::files {

// Throws unless the field's first axis is time. Gives the label that holds the times.
std::string times_to_grow_along(const Field& field);

// Throws unless `later` agrees with `array` and its times come after the array's.
labels::NewElements sequel_to(const Field& array, Field later, Warnings& warnings);

}  // namespace tarn::files
