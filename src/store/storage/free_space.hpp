// Decides where in the data file each blob goes, and which space to give back.
#pragma once

#include <cstdint>
#include <vector>

#include "base/extent_set.hpp"

namespace tarn::storage {

// The unused parts of a file that may grow without end. Those that still take up disk are *spare*.
class FreeSpace {
 public:
  // All of a file of this size is spare at first.
  explicit FreeSpace(std::uint64_t file_size = 0);

  // Marks `extent` as used, unless some of it is not spare.
  bool claim(Extent extent);
  Extent take(std::uint64_t size);
  void give(Extent extent);
  // Makes `size` bytes after the last used one spare, and gives them. Empty if some already are.
  Extent extend(std::uint64_t size);

  std::uint64_t spare_bytes() const { return spare_.bytes(); }
  // Gives up to `bytes` of the highest spare space, in at most `count` extents, for the caller to
  // return to the file system. It stays free.
  std::vector<Extent> shed(std::uint64_t bytes, std::size_t count);
  // Where the last used or spare byte ends.
  std::uint64_t file_size() const;

 private:
  ExtentSet free_;
  ExtentSet spare_;
};

}  // namespace tarn::storage
