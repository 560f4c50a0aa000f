// Ranges of bytes, in a file or in memory, from which an allocator chooses.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <cstdint>
#include <utility>

namespace tarn {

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

}  // namespace tarn
