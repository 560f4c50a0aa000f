// Turns stored values into what they mean.
#pragma once

#include "files/encoding.hpp"
#include "files/warnings.hpp"

namespace tarn::files {

// For one variable of one file.
class Decoder {
 public:
  // Throws if an attribute that decoding needs is not a number.
  explicit Decoder(const Stored& variable)
      : name_(variable.name), encoding_(encoding_of(variable)) {}

  const Encoding& encoding() const { return encoding_; }

  // The variable once it is decoded, named without its group.
  Variable describe(const Stored& variable) const;

  // Missing values become NaN. Warns of a value that the file leaves open to two readings. Throws
  // for an integer that the decoded type can't hold exactly.
  Values decode(Values stored, Warnings& warnings) const;

 private:
  template <class Raw, class Decoded>
  void unpack(std::span<const Raw> stored, Decoded* decoded) const;
  template <class Raw, class Decoded>
  void mask(std::span<const Raw> stored, Decoded* decoded, Warnings& warnings) const;
  void warn_of_fill(Number fill, Warnings& warnings) const;

  std::string name_;
  Encoding encoding_;
};

// `values` in another type. Throws unless it holds each of them exactly.
Values converted(Values values, ElementType type);

}  // namespace tarn::files
