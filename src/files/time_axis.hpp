// Which of a field's coordinates puts files in order.
#pragma once

#include "files/label_reader.hpp"

namespace tarn::files {

struct TimeAxis {
  std::size_t axis = 0;
  std::string dimension;
  std::string coordinate;  // The label that holds the times. It may have another name.
};

std::optional<TimeAxis> time_axis_of(const Field& field);

// The values of one of `field`'s labels. Times are converted to the units that `model` has for it.
Values in_units_of(const Field& model, const Field& field, const std::string& name);

// Throws unless each time comes after the one before.
void require_increasing(const std::vector<Number>& times, const Variable& coordinate);

// Renames a dimension and its own coordinate, unless the new name is in use.
void rename_dimension(Field& field, const std::string& from, const std::string& to);

}  // namespace tarn::files
