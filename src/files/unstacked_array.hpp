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
  const dynamic::Array& stacked() const { return array_; }
  // Those of the array. Together and in this order, they hold the region.
  std::vector<Region> boxes_of(const Region& region) const;

  // The array is one of the instant's.
  Values get(library::Instant& instant, const Region& region) const;
  void put(const Region& region, const Values& values) const;

 private:
  dynamic::Array array_;
  Shape extents_;
};

}  // namespace tarn::files
