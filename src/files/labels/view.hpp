// What an array shows of its stored field, whose labels may not all fit it: the array may have been
// created with another's attributes, or its axes renamed.
#pragma once

#include "files/labels/packing.hpp"
#include "tarn/array.hpp"

namespace tarn::labels {

inline constexpr const char* kDimensionsKey = "dimensions";
inline constexpr const char* kFieldKey = "tarn:field";

// They differ only for a variable whose axes were stacked.
enum class Axes : std::uint8_t { kOfArray, kOfVariable };

struct View {
  View(StoredField stored, const Description& array, Axes axes);

  // For readers: the field, without its references to what is hidden.
  Field shown() &&;
  // What to store once `field` has been edited. It keeps what is hidden.
  StoredField whole() &&;

  // It has the array's own attributes, and the labels that fit. The variable's name is the last
  // part of the array's.
  Field field;
  std::map<std::string, Label> hidden;
  std::set<std::string> former_axes;
  Variable original;  // See StoredField::unstacked.
};

std::vector<std::string> dimensions_of(const Description& array);

}  // namespace tarn::labels
