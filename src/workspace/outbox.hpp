// Gathers writes by block, on their way to the blocks' homes.
#pragma once

#include <deque>
#include <vector>

#include "workspace/own_writes.hpp"
#include "workspace/write_set.hpp"

namespace tarn::workspace {

class Outbox {
 public:
  void add(const OpenArray& array, const OwnWrites::Entry& entry, Index iteration) {
    Pending& pending = pending_for(array, entry.place.block);
    if (entry.assigned) {
      pending.assignments.offsets.push_back(entry.place.offset);
      pending.assignments.values.push_back(*entry.assigned);
      pending.assignments.iterations.push_back(iteration);
      ++count_;
    }
    for (const Bits term : entry.terms) count_ += pending.increments.add(entry.place.offset, term);
  }

  void add(const OpenArray& array, Place place, Bits term) {
    count_ += pending_for(array, place.block).increments.add(place.offset, term);
  }

  // About how many writes are held that sending would free.
  std::ptrdiff_t count() const { return count_; }

  std::vector<BlockWrites> take();

 private:
  struct Pending {
    Slot slot;
    BlockNumber block;
    Assignments assignments;
    Increments increments;
  };

  Pending& pending_for(const OpenArray& array, BlockNumber block) {
    const Slot slot = array.spec.slot;
    if (slot < tables_.size() && tables_[slot].data() != nullptr && tables_[slot][block] != nullptr)
        [[likely]]
      return *tables_[slot][block];
    return start(array, block);
  }
  Pending& start(const OpenArray& array, BlockNumber block);

  std::deque<Pending> pending_;
  std::vector<BlockTable<Pending*>> tables_;  // By slot.
  std::ptrdiff_t count_ = 0;
};

}  // namespace tarn::workspace
