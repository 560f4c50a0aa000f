// An array seen with its variable's axes, of which there may be over four.
#pragma once

#include "caller/dynamic/array.hpp"
#include "caller/library/instant.hpp"
#include "files/dataset.hpp"

namespace tarn::files {

class UnstackedArray {
 public:
  // The leading `extents` that the array has no axes for are stacked into its first.
  UnstackedArray(const dynamic::Array& array, Shape extents)
      : array_(array), extents_(std::move(extents)) {}

  const Shape& extents() const { return extents_; }
  Shape block() const;

  // The array is one of the instant's.
  Values get(library::Instant& instant, const Region& region) const;
  void put(const Region& region, const Values& values) const;

 private:
  // Gives the boxes of the array that make up a region, and where each one's bytes lie in it.
  using Visit = std::function<void(const Region& box, std::size_t offset, std::size_t size)>;
  void for_each_box(const Region& region, const Visit& visit) const;

  dynamic::Array array_;
  Shape extents_;
};

}  // namespace tarn::files
