// What one launch wrote to one block, and how that changes the block.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <optional>
#include <vector>

#include "worker/workspace/assignments.hpp"
#include "worker/workspace/draft.hpp"
#include "worker/workspace/increments.hpp"

namespace tarn::workspace {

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

// New values for a few elements.
using Overlay = absl::flat_hash_map<std::uint32_t, Bits>;

// Either a whole new block, or a few new values.
struct Edit {
  Page whole;
  Overlay overlay;
  bool uses_old = false;  // Whether it was computed from the old contents.
};

class WriteSet {
 public:
  // Where the result of pack() is kept.
  struct Packed {
    Page page;
    std::size_t offset = 0;
    std::size_t size = 0;
  };

  WriteSet(const OpenArray& array, BlockNumber block, Pager& pager,
           std::shared_ptr<Upload> upload = nullptr)
      : array_(&array), block_(block), pager_(&pager), upload_(std::move(upload)) {}

  // For boxes, and elements that were assigned by the iteration of the same index.
  const std::shared_ptr<Draft>& draft();
  // For increments by the iteration of the same index. See own_terms.hpp.
  const std::shared_ptr<Draft>& own_terms();
  void add(Assignments assignments, TermList increments);

  // The memory that add() has taken, and that pack() frees.
  std::size_t listed_bytes() const;
  Payload pack();
  void add(Packed packed) { scattered().packed.push_back(std::move(packed)); }

  bool is_packed() const { return scattered_ && !scattered_->packed.empty(); }

  // Whether every element is assigned. It doesn't read the disk, and so may miss that they are.
  bool surely_covers_block() const;
  // Whether resolve() has nothing to do or wait for.
  bool is_only_a_complete_draft() const;
  // Whether it is just a list in memory, of no more than this many writes.
  bool is_only_a_list(std::size_t most) const {
    return !draft_ && !own_terms_ && !is_packed() && count_listed() <= most;
  }

  // Uses up the writes, and may wait for the disk. `old_element` and `old_block` give the contents
  // before them, and are called only if they are needed.
  Result<Edit> resolve(absl::FunctionRef<Bits(std::uint32_t)> old_element,
                       absl::FunctionRef<Buffer()> old_block);

 private:
  struct Lists {
    std::vector<Assignments> assignments;
    TermList increments;
    TARN_FIELDS(assignments, increments)
  };

  // A block that is written densely has none of this.
  struct Scattered {
    Increments increments;
    std::vector<Assignments> assignments;
    std::size_t assignment_count = 0;
    std::size_t assignment_bytes = 0;
    bool is_covered = false;  // Once covers_block() has found so.
    std::vector<Packed> packed;
  };

  Scattered& scattered();
  std::span<const Assignments> assignments() const {
    return scattered_ ? scattered_->assignments : std::span<const Assignments>();
  }
  std::size_t count_listed() const {
    return scattered_ ? scattered_->assignment_count + scattered_->increments.count() : 0;
  }
  Lists take_lists();
  Status unpack();
  void keep_only_winners();
  // Each takes the opened draft, if there is one.
  bool covers_block(const DenseWrites* dense) const;
  Edit resolve_few(const DenseWrites* dense, absl::FunctionRef<Bits(std::uint32_t)> old_element);
  Result<Edit> resolve_many(const DenseWrites* dense, const DenseWrites* terms, bool covered,
                            absl::FunctionRef<Buffer()> old_block);
  // Calls `store(offset, value)` so that the last call for an offset is the assignment that wins.
  template <class Latest, class Store>
  void play_assignments(const DenseWrites* dense, Latest& latest, Store store) const;

  const OpenArray* array_;
  BlockNumber block_;
  Pager* pager_;
  std::shared_ptr<Upload> upload_;  // Until the draft has it.
  std::shared_ptr<Draft> draft_;
  std::shared_ptr<Draft> own_terms_;
  std::unique_ptr<Scattered> scattered_;
};

// Up to this many changed elements, a block is kept and saved as an overlay.
inline std::size_t overlay_limit(const OpenArray& array) {
  return std::min<std::size_t>(array.shape.elements() / 16 + 4, 2048);
}

void store_overlay(const OpenArray& array, const Overlay& overlay, const BlockMemory& block);
void copy_with_overlay(const OpenArray& array, const Buffer& block, const Overlay& overlay,
                       const BlockMemory& copy);
Buffer with_overlay(const OpenArray& array, const Buffer& block, const Overlay& overlay);

}  // namespace tarn::workspace
