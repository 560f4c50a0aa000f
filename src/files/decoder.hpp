// The CF conventions for packed, missing and unsigned values.
#pragma once

#include "files/dataset.hpp"

namespace tarn::files {

// Turns one file's stored values of one variable into what they mean.
class Decoder {
 public:
  // The conventions allow no missing values in an axis's own coordinate, so it is not masked.
  // Throws if an attribute that decoding needs is not a number.
  explicit Decoder(const Variable& variable, bool masked = true);

  // The stored type if nothing is packed or can be missing, and otherwise a float.
  ElementType type() const { return type_; }

  // Missing values become NaN. Throws for an integer that type() can't hold exactly.
  Values decode(Values stored) const;

 private:
  struct Range {
    Number least = -std::numeric_limits<Number>::infinity();
    Number most = std::numeric_limits<Number>::infinity();
  };

  void read_missing(const Variable& variable);
  void read_ranges(const Variable& variable);
  std::vector<Number> as_stored(const Variable& variable, const char* attribute) const;
  template <class Stored, class Decoded>
  void convert(std::span<const Stored> stored, Decoded* decoded) const;

  ElementType stored_type_;  // After _Unsigned.
  ElementType type_;
  std::optional<Number> scale_;
  std::optional<Number> offset_;
  std::vector<Number> missing_;
  Range stored_range_;
  Range unpacked_range_;
};

// Leaves out those that tell how values are stored, which are untrue of decoded ones.
TypedAttributes without_encoding(TypedAttributes attributes);

bool holds_exactly(ElementType type, Number number);

// `values` in another type. Throws unless it holds each of them exactly.
Values converted(Values values, ElementType type);

}  // namespace tarn::files
