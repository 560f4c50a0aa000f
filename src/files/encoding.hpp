// How a variable's values are stored, as its attributes tell by the CF and NetCDF conventions.
#pragma once

#include <algorithm>
#include <cmath>
#include <limits>

#include "files/dataset.hpp"
#include "tarn/files.hpp"

namespace tarn::files {

struct Range {
  Number least = -std::numeric_limits<Number>::infinity();
  Number most = std::numeric_limits<Number>::infinity();

  bool excludes(Number number) const { return number < least || number > most; }
  bool is_bounded() const { return !std::isinf(least) || !std::isinf(most); }
};

// A variable has few codes, such as those for land.
inline constexpr int kMostCodes = 16;

struct Encoding {
  ElementType stored_type = ElementType::float64;  // Unsigned, if the attributes say so.
  ElementType type = ElementType::float64;  // A float, if values are packed or can be missing.
  std::optional<Number> scale;
  std::optional<Number> offset;
  std::vector<Number> missing;
  Range stored_range;
  Range unpacked_range;
  // Unless they are settled, the two ranges are two readings of the same limits. A likely one is
  // applied, and must be borne out by the values.
  enum class Ranges : std::uint8_t { settled, either, likely_stored, likely_unpacked };
  Ranges ranges = Ranges::settled;
  bool has_float_limits = false;
  bool has_untyped_limits = false;  // Nothing but habit then says that they are stored.
  std::vector<Number>
      flags;  // The variable's flag_values, as stored, if the ranges are not settled.
  // The limits make the values unsigned, but may instead be these, on unpacked signed values.
  std::optional<Range> range_if_signed;
  // A stored value that may be data or a cell never written, and so can't be decoded.
  std::optional<Number> ambiguous_fill;

  bool is_packed() const { return scale || offset; }
  bool doubts_limits() const { return ranges != Ranges::settled || range_if_signed; }
  bool is_flag(Number stored) const { return std::ranges::count(flags, stored) > 0; }
  Number unpacked(Number stored) const { return stored * scale.value_or(1) + offset.value_or(0); }
  // The stored values that an attribute's numbers stand for.
  std::vector<Number> as_stored(const Values& values, ElementType declared_type) const;
};

// An attribute's numbers. Some files give them as text, which has no type: whole ones are taken as
// integers. Throws for other text.
std::optional<Values> values_of(const Variable& variable, const char* name);

// Throws if an attribute that decoding needs is not a number.
Encoding encoding_of(const Stored& variable, const Readings& readings = {});

// Leaves out those that tell how values are stored, which are untrue of decoded ones.
TypedAttributes without_encoding(TypedAttributes attributes);
// Refuses one of those, since an export would leave it out.
void check_can_be_set(const std::string& attribute);

template <class T>
bool can_hold(Number number) {
  if constexpr (std::is_floating_point_v<T>) {
    return std::isnan(number) || static_cast<T>(number) == number;
  } else {
    return number >= std::numeric_limits<T>::lowest() && number <= std::numeric_limits<T>::max() &&
           std::trunc(number) == number;
  }
}

bool holds_exactly(ElementType type, Number number);
Range range_of(ElementType type);
// As numbers, whatever their types. NaN equals NaN.
bool are_equal(const Values& a, const Values& b);

}  // namespace tarn::files
