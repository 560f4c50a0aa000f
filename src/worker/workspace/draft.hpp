// The next contents of a block, as one launch writes them in place.
#pragma once

#include <mutex>
#include <vector>

#include "base/layout/overlap.hpp"
#include "worker/workspace/array.hpp"
#include "worker/workspace/pager.hpp"
#include "worker/workspace/small_mutex.hpp"

namespace tarn::workspace {

// A box of a block's elements, packed.
struct BoxWrite {
  Point4 first{};
  Point4 count{};
  Buffer values;
  TARN_FIELDS(first, count, values)
};

// How many of them say that their element is written.
std::size_t count_marks(Bytes marks);

// A draft's values, and a mark for each that is written. They are in memory while a copy exists.
class DenseWrites {
 public:
  DenseWrites(BlockMemory values, BlockMemory marks)
      : values_(std::move(values)), marks_(std::move(marks)) {}

  std::byte* values() const { return values_.data(); }
  detail::Mark* marks() const { return reinterpret_cast<detail::Mark*>(marks_.data()); }
  bool is_marked(std::uint32_t offset) const { return marks()[offset] == detail::Mark::kWritten; }
  // The first offset from there on that has the mark, or else the number of elements.
  std::size_t find(std::size_t from, detail::Mark mark) const;
  // Marks a box of elements whose values have been filled in.
  void mark(const layout::Selection& box) const;
  // Gives the elements that are not marked their old values.
  void fill_unmarked(const OpenArray& array, const std::byte* old) const;

 private:
  BlockMemory values_;
  BlockMemory marks_;
};

// Several threads may fill it at once. Members that can fail may wait for the disk.
class Draft : public std::enable_shared_from_this<Draft> {
 public:
  // If there is an `upload`, the finished block goes there when it leaves memory.
  Draft(const OpenArray& array, BlockNumber block, Pager& pager, std::shared_ptr<Upload> upload);
  // One whose values are of another type than the array's.
  Draft(const OpenArray& array, BlockNumber block, Pager& pager, ElementType type);

  Result<DenseWrites> open();
  Status put(const BoxWrite& box);
  // For writers that see to every element between them, and so need no marks. Each then notes the
  // box that it has filled, in the block's coordinates. It is a bug if two boxes overlap, or if the
  // draft is used before they cover it.
  Result<BlockMemory> open_unmarked();
  bool note_filled(const detail::Lattice& box);  // Whether they now do.
  // In place of all writers: a finished block, which nobody may write.
  void adopt(Page whole);
  // Says that the elements without marks have been given their values too.
  void finish();

  // These are for when the writing has ended.
  std::size_t count_written();
  bool is_complete() { return count_written() == size_; }
  const Page& values() const { return values_; }

 private:
  struct Opening;

  void close(const BlockMemory& marks);
  // These need the mutex.
  Result<BlockMemory> hold_values();
  void allow_upload();

  const OpenArray& array_;
  Pager& pager_;
  const BlockNumber block_;
  ElementType type_ = array_.shape.type;
  const std::uint32_t size_;  // Without padding.

  SmallMutex mutex_;
  std::shared_ptr<Upload> upload_;
  Page values_;
  Page marks_;                           // Empty if nothing is written, or everything.
  std::vector<detail::Lattice> filled_;  // Until they cover it.
  bool is_unmarked_ = false;
  std::uint32_t openings_ = 0;
  std::uint32_t written_ = 0;  // As of when it was last closed.
};

}  // namespace tarn::workspace
