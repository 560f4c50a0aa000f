// An array that the program holds whole, and what the step has done to it that the workers lack.
//
// Of a block that is known, the step's values are certain, and go back as they are. Any other block
// may be changed by another program before the save. So only its assigned elements go back as
// values, and the increments of the rest go back as increments.
#pragma once

#include "caller/loops/arrays.hpp"
#include "caller/resident/pages.hpp"
#include "worker/workspace/write_set.hpp"

namespace tarn::resident {

namespace flat = detail::flat;
using detail::Bits;
using detail::Point4;
using detail::Slot;
using flat::BlockState;

// Consecutive elements of one block, which a loop writes in one way.
struct Touch {
  Index position = 0;
  BlockNumber block = 0;
  std::uint32_t count = 1;
  bool adds = false;
};

// Threads may use different blocks at once.
class Copy {
 public:
  static bool can_hold(const loops::KnownArray& array);
  // The most that it takes, with all that keeps track of its writes.
  static std::size_t most_bytes(const loops::KnownArray& array);

  explicit Copy(loops::Arrays::Pointer given);

  std::size_t bytes() const { return count * array->element_size; }
  bool is_float() const { return workspace::is_float(array->spec.type); }
  std::byte* at(Index position) const { return values.data() + position * array->element_size; }
  void prefetch(Index position) const {
    __builtin_prefetch(at(position), 1);
    __builtin_prefetch(&mark(position), 1);
  }
  // Calls `visit(touch)` for each part of these positions that lies in one block and row.
  template <class Visit>
  void cut(Index position, Index size, Visit visit) const;

  // Whether a write to the block needs no note.
  bool goes_back_whole(BlockNumber block) const { return changes_[block].is_whole; }
  // Since the workers last had all changes, unless its block goes back whole.
  bool is_assigned(Index position) const { return mark(position) == kAssigned; }
  // A float's sum is rounded after each loop, so no increment could stand for several loops'.
  bool may_add(BlockNumber block, Index position) const {
    return !is_float() || states[block] != BlockState::kUnknown || mark(position) == kAssigned;
  }
  // These come before the values change. The touches are of different elements.
  void note(BlockNumber block, Index position, bool adds) {
    if (!goes_back_whole(block)) note_in_part(block, position, adds);
  }
  void note(std::span<const Touch> touches);
  void note_all_assigned();

  std::vector<BlockNumber> changed_blocks() const;
  workspace::BlockWrites writes_to(BlockNumber block) const;
  // The workers have them all now.
  void forget_changes();

  const loops::Arrays::Pointer array;
  const Point4 extents;
  const Index count;
  // That it came from, as Chain::read_ahead() numbers them. With none it is *hollow*: it was not
  // fetched, and only takes writes. No block that is not known may then be read.
  std::optional<std::uint64_t> snapshot;
  Pages values;
  Pages draft;  // A loop's own elements, until it has ended. Between loops it holds nothing.
  std::vector<BlockState> states;
  bool is_all_known = false;  // It may be so for a while before this is set.

 private:
  enum Mark : std::uint8_t { kUntouched, kAdded, kAssigned };
  struct [[gnu::packed]] Touched {
    std::uint32_t position;
    Bits before;
  };
  struct Changes {
    std::uint32_t size = 0;  // Of the block, without its padding.
    std::uint32_t assigned = 0;
    std::uint32_t coming = 0;  // Only within note().
    bool is_whole = false;     // Then it is known too, and the rest no longer matters.
    std::vector<Touched> touched;
  };

  Mark& mark(Index position) const { return reinterpret_cast<Mark*>(marks_.data())[position]; }
  void note_in_part(BlockNumber block, Index position, bool adds);
  void make_whole(BlockNumber block);

  Pages marks_;
  std::vector<Changes> changes_;
};

template <class Visit>
void Copy::cut(Index position, Index size, Visit visit) const {
  const Index width = array->spec.layout.block[3];
  Point4 index = detail::Lattice{.count = extents}.at(position);
  for (const Index end = position + size; position < end; index[3] = 0) {
    BlockNumber block = array->layout.place_of(index).block;
    const Index row_end = std::min(end, position + extents[3] - index[3]);
    for (Index left = width - index[3] % width; position < row_end; left = width) {
      left = std::min(left, row_end - position);
      visit(Touch{position, block++, static_cast<std::uint32_t>(left)});
      position += left;
    }
    for (int a = 2; a >= 0 && ++index[a] == extents[a]; --a) index[a] = 0;
  }
}

// By window.
using Copies = std::array<std::unique_ptr<Copy>, flat::kWindows>;

}  // namespace tarn::resident
