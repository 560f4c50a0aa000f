// Gathers writes by block, on their way to the blocks' homes.
#pragma once

#include <algorithm>
#include <deque>
#include <vector>

#include "worker/workspace/line.hpp"
#include "worker/workspace/own_writes.hpp"
#include "worker/workspace/snapshot.hpp"
#include "worker/workspace/write_set.hpp"

namespace tarn::workspace {

// What detail::Write::place holds beyond an offset.
inline std::uint32_t low_shift(const OpenArray& array, BlockNumber block) {
  return array.layout.is_cyclic() ? 0 : static_cast<std::uint32_t>(array.layout.shift_of(block));
}

class Outbox {
 public:
  void add(const OpenArray& array, const OwnWrites::Entry& entry, Index iteration) {
    Pending& pending = pending_for(array, entry.place.block);
    if (entry.assigned) {
      pending.assignments.offsets.push_back(entry.place.offset);
      pending.assignments.values.push_back(*entry.assigned);
      pending.assignments.iterations.push_back(iteration);
      listed_bytes_ += Assignments::kSingleBytes;
    }
    entry.for_each_term(
        [&](std::uint32_t offset, Bits term) { add(pending, offset, term, false); });
  }

  // Assigns a line. All of an iteration's lines in an array must be added before the next take().
  void add(const OpenArray& array, const Line& line, const std::byte* values, Index iteration);

  // Whether to give it a write. Not if that block would be one too many for each to get a long list
  // within `most_bytes`.
  bool admits(Slot slot, BlockNumber block, std::size_t most_bytes) {
    if (find(slot, block) != nullptr ||
        pending_.size() <= most_listed_bytes(most_bytes) / kBytesPerBlock)
      return true;
    ++listed_bytes_;  // So it fills up in the end, and blocks that are busy by then get in.
    return false;
  }

  // False unless it admits it, or it is a limit, which has no other way. Its array must be in the
  // snapshot. `is_plain` is as for Increments.
  [[gnu::always_inline]] bool try_add(const detail::Write& increment, const Snapshot& snapshot,
                                      std::size_t most_bytes, bool is_plain) {
    const std::uint32_t tag = tag_of(increment.kind);
    Pending* pending = find(increment.slot, increment.block);
    if (pending == nullptr) [[unlikely]] {
      if (tag == 0 && !admits(increment.slot, increment.block, most_bytes)) return false;
      pending = &start(*snapshot.array(increment.slot), increment.block);
    }
    add(*pending, (increment.place - pending->shift) | tag, term_of(pending->type, increment),
        is_plain);
    return true;
  }

  // Whether it is time to send, for one who may hold about this much.
  bool is_full(std::size_t most_bytes) const;

  std::vector<BlockWrites> take();

 private:
  static constexpr std::size_t kBytesPerBlock = 2048;

  static std::size_t most_listed_bytes(std::size_t most_bytes) {
    return std::min(std::size_t{4} << 20, most_bytes / 8);
  }

  struct Pending {
    Slot slot;
    BlockNumber block;
    std::uint32_t shift;
    ElementType type;
    Assignments assignments;
    Increments increments;
  };

  Pending* find(Slot slot, BlockNumber block) const {
    return slot < tables_.size() && tables_[slot].data() != nullptr ? tables_[slot][block]
                                                                    : nullptr;
  }
  Pending& pending_for(const OpenArray& array, BlockNumber block) {
    Pending* pending = find(array.spec.slot, block);
    return pending != nullptr ? *pending : start(array, block);
  }
  [[gnu::always_inline]] void add(Pending& pending, std::uint32_t offset, Bits term,
                                  bool is_plain) {
    if (pending.increments.merges(offset)) {
      if (!pending.increments.add_merged(offset, term, is_plain)) listed_bytes_ += kTermBytes;
    } else {
      listed_bytes_ += pending.increments.list(offset, term);
      if (pending.increments.is_ripe()) [[unlikely]]
        merge(pending.increments);
    }
  }
  void merge(Increments& increments);
  Pending& start(const OpenArray& array, BlockNumber block);

  std::deque<Pending> pending_;
  std::vector<BlockTable<Pending*>> tables_;  // By slot.
  std::size_t listed_bytes_ = 0;
  std::size_t merged_bytes_ = 0;
};

}  // namespace tarn::workspace
