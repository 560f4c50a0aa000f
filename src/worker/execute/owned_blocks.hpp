// The memory that a list's running iteration has allocated, so that it can be abandoned all the
// same.
//
// An iteration of a parallel loop changes nothing outside itself but arrays, or else the loop is
// begun again serially. So nothing else points to what the program's own code has allocated for it.
// Once that is freed, all is as if it had never started, and its destructors have nothing to undo.
#pragma once

#include <array>

#include "process_state/globals/allocate.hpp"
#include "tarn/detail/records.hpp"

namespace tarn::worker {

class OwnedBlocks final : public globals::heap::Watcher {
 public:
  // It notes nothing while the list's iteration has `staying` for its reads.
  OwnedBlocks(const detail::RecordList& list, std::uint32_t staying)
      : list_(list), staying_(staying) {}

  // As a fiber starts.
  void watch() { count_ = 0, globals::heap::tally.watcher = this; }
  // Whether those are all that the fiber holds.
  bool are_all() const;
  void free_all();

  void note_allocated(void* block, const void* caller) override;
  void note_freed(void* block) override;

 private:
  static constexpr std::size_t kMost = 256;

  struct OwnedBlock {
    void* block;
    std::uint64_t number;  // Among the thread's allocations.
  };

  const detail::RecordList& list_;
  const std::uint32_t staying_;
  std::size_t count_ = 0;
  std::array<OwnedBlock, kMost> entries_;  // Oldest first.
};

}  // namespace tarn::worker
