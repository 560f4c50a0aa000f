// What one launch wrote to one block, and how that changes the block.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <optional>
#include <vector>

#include "layout/overlap.hpp"
#include "workspace/increments.hpp"
#include "workspace/memory.hpp"

namespace tarn::workspace {

// Each with the row-major position of the iteration that made it.
struct Assignments {
  std::vector<std::uint32_t> offsets;
  std::vector<Bits> values;
  std::vector<Index> iterations;
  TARN_FIELDS(offsets, values, iterations)
};

// A box of a block's elements, packed.
struct BoxWrite {
  Point4 first{};
  Point4 count{};
  Buffer values;
  TARN_FIELDS(first, count, values)
};

// Writes on their way to a block's home.
struct BlockWrites {
  Slot slot = detail::kNoSlot;
  BlockNumber block = 0;
  Assignments assignments;
  TermList increments;
  std::optional<BoxWrite> box;
  TARN_FIELDS(slot, block, assignments, increments, box)

  // Whether they lie within a block of this array.
  bool fit(const OpenArray& array) const;
};

// The elements that were assigned by the iteration of the same index, in place.
class DenseWrites {
 public:
  DenseWrites(const OpenArray& array, BlockNumber block);

  std::byte* values() const { return values_.data(); }
  detail::Mark* marks() const { return reinterpret_cast<detail::Mark*>(marks_.data()); }
  bool is_marked(std::uint32_t offset) const { return marks()[offset] == detail::Mark::kWritten; }
  std::size_t count_marks() const;
  // Marks a box of elements whose values have been filled in.
  void mark(const layout::Selection& box) const;
  // Gives the elements that are not marked their old values.
  void fill_unmarked(const OpenArray& array, const std::byte* old) const;
  const BlockMemory& memory() const { return values_; }

 private:
  BlockMemory values_;
  BlockMemory marks_;
};

// New values for a few elements.
using Overlay = absl::flat_hash_map<std::uint32_t, Bits>;

// Either a whole new block, or a few new values.
struct Change {
  Buffer whole;
  Overlay overlay;
  bool uses_old = false;  // Whether it was computed from the old contents.
};

class WriteSet {
 public:
  WriteSet(const OpenArray& array, BlockNumber block)
      : array_(&array), block_(block), increments_(array.shape) {}

  DenseWrites& dense();
  void add(BlockWrites writes);

  std::size_t bytes() const;

  // Whether the dense writes replace every element.
  bool covers_block() const;

  // Uses up the writes. `old_element` and `old_block` give the contents before them, and are called
  // only if they are needed.
  Change resolve(absl::FunctionRef<Bits(std::uint32_t)> old_element,
                 absl::FunctionRef<Buffer()> old_block);

 private:
  Change resolve_few(absl::FunctionRef<Bits(std::uint32_t)> old_element);
  Change resolve_many(bool covered, absl::FunctionRef<Buffer()> old_block);
  // Calls `store(offset, value)` so that the last call for an offset is the assignment that wins.
  template <class Latest, class Store>
  void play_assignments(Latest& latest, Store store) const;

  const OpenArray* array_;
  BlockNumber block_;
  std::optional<DenseWrites> dense_;
  std::vector<Assignments> assignments_;
  std::size_t assignment_count_ = 0;
  Increments increments_;
};

// Up to this many changed elements, a block is kept and saved as an overlay.
inline std::size_t overlay_limit(const OpenArray& array) {
  return std::min<std::size_t>(array.shape.elements() / 16 + 4, 2048);
}

Buffer with_overlay(const OpenArray& array, const Buffer& block, const Overlay& overlay);

}  // namespace tarn::workspace
