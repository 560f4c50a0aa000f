// Decides where in the data file each blob goes, and which space to give back.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <cstdint>
#include <utility>
#include <vector>

namespace tarn::storage {

struct Extent {
  std::uint64_t offset = 0;
  std::uint64_t size = 0;

  std::uint64_t end() const { return offset + size; }
  bool operator==(const Extent&) const = default;
};

// Disjoint extents. Neighbours merge.
class ExtentSet {
 public:
  // None of `extent` may be in the set already.
  void add(Extent extent);
  // Removes whatever part of `extent` is in the set.
  void remove(Extent extent);

  std::uint64_t bytes() const { return bytes_; }
  std::uint64_t largest() const { return by_size_.empty() ? 0 : by_size_.rbegin()->first; }
  bool covers(Extent extent) const;
  // The set must not be empty.
  Extent highest() const;
  // The smallest extent of at least `size`, and the lowest of equals. There must be one.
  Extent best_fit(std::uint64_t size) const;

 private:
  using Sizes = absl::btree_map<std::uint64_t, std::uint64_t>;

  void insert(Extent extent);
  Extent extract(Sizes::iterator position);

  Sizes by_offset_;
  absl::btree_set<std::pair<std::uint64_t, std::uint64_t>> by_size_;
  std::uint64_t bytes_ = 0;
};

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
