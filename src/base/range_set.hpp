// A set of integers held as runs, so that "every block of a 30 TB array" is small.
#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>

#include "base/wire.hpp"

namespace tarn {

class RangeSet {
 public:
  // Adds [begin, end).
  void add(std::uint64_t begin, std::uint64_t end);
  void add(std::uint64_t value) { add(value, value + 1); }
  void add(const RangeSet& other);
  RangeSet without(const RangeSet& other) const;

  bool empty() const { return runs_.empty(); }
  bool contains(std::uint64_t value) const { return intersects(value, value + 1); }
  bool intersects(std::uint64_t begin, std::uint64_t end) const;

  // Each run's begin and end, in order.
  const absl::btree_map<std::uint64_t, std::uint64_t>& runs() const { return runs_; }

  TARN_FIELDS(runs_)

 private:
  absl::btree_map<std::uint64_t, std::uint64_t> runs_;
};

}  // namespace tarn
