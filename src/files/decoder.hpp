// Turns stored values into what they mean.
#pragma once

#include "files/encoding.hpp"

namespace tarn::files {

// For one variable of one file.
class Decoder {
 public:
  // Throws if an attribute that decoding needs is not a number.
  explicit Decoder(const Stored& variable, const Readings& readings = {})
      : name_(variable.name), encoding_(encoding_of(variable, readings)) {}

  const Encoding& encoding() const { return encoding_; }

  // The variable once it is decoded, named without its group.
  Variable describe(const Stored& variable) const;

  // Missing values become NaN. Throws for a value that the file leaves open to two readings, and
  // for an integer that the decoded type can't hold exactly.
  Values decode(Values stored) const;

 private:
  template <class Raw, class Decoded>
  void unpack(std::span<const Raw> stored, Decoded* decoded) const;
  template <class Raw, class Decoded>
  void mask(std::span<const Raw> stored, Decoded* decoded) const;

  std::string name_;
  Encoding encoding_;
};

// `values` in another type. Throws unless it holds each of them exactly.
Values converted(Values values, ElementType type);

}  // namespace tarn::files
