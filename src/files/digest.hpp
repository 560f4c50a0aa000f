// What stands in for a coordinate that is too large to keep, so that it can still be compared.
//
// It is one of the file's attributes, and so goes with an array through exports and copies.
#pragma once

#include "files/dataset.hpp"

namespace tarn::files {

// The attribute's name is this and the coordinate's. Its lines are the format's version, a checksum
// of the elements, another of them as float32, their type, their units, and each dimension's name.
inline constexpr std::string_view kDigestPrefix = "tarn_digest_of_";

class Digest {
 public:
  explicit Digest(Shape extents) : extents_(std::move(extents)) {}

  // Takes a part of the coordinate. The result depends on neither the parts nor their order.
  void add(const Label& part, const Shape& first);
  labels::Strings lines(const Variable& described) const;

 private:
  Shape extents_;
  std::uint64_t exact_ = 0;
  std::uint64_t rounded_ = 0;
};

// Stands for a coordinate that can't be read, and so is the same as no other.
labels::Strings digest_of_unread(const std::vector<std::string>& dimensions);

// Throws if `one` has the digest of a coordinate, and `other` has a different digest or coordinate
// of that name.
void require_same_digests(const Field& one, const Field& other);

}  // namespace tarn::files
