// Records: iterations that wait for a block, and elements on their way to one.
//
// An iteration's record is in the form that detail::RecordList gives. A write's is the low bits of
// its shifted place, and then its value or term. An assignment to another iteration's element adds
// its own iteration's position. An ordered reduction's value follows its place in its group.
//
// Of a place or a hint, only the bits that tell a block's elements apart survive a journey.
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <span>

#include "placement/load_report.hpp"
#include "worker/exchange/packing.hpp"
#include "worker/workspace/array.hpp"
#include "worker/workspace/memory.hpp"

namespace tarn::exchange {

using Word = std::uint32_t;
using placement::Access;

inline constexpr std::uint32_t kMostCarried = 40;

inline constexpr int kMostHintBits = 24;

// Gives an element's offset from the difference between its place and its block's shift.
inline Word offset_mask(const workspace::OpenArray& array) {
  return std::bit_ceil(static_cast<Word>(array.shape.elements())) - 1;
}

struct RecordType {
  enum class Kind : std::uint16_t { kRead, kCall, kWrite, kIncrement, kAssignment, kValue };
  detail::Slot slot = detail::kNoSlot;
  Kind kind = Kind::kRead;
  std::uint16_t carried = 0;  // The values that the iteration has read so far, or a value's words.

  auto operator<=>(const RecordType&) const = default;
  constexpr bool is_iteration() const { return kind < Kind::kWrite; }
  constexpr bool is_write() const { return kind == Kind::kWrite || is_listed(); }
  // Whether it joins a list of its block's writes, for which the block need not be in memory.
  constexpr bool is_listed() const { return kind == Kind::kIncrement || kind == Kind::kAssignment; }
  constexpr std::size_t words() const {
    if (kind == Kind::kAssignment) return 5;
    return is_iteration() ? 2 + 3 * carried : is_write() ? 3 : 1 + carried;
  }
  constexpr std::size_t bytes() const { return words() * sizeof(Word); }
  placement::BlockRef block(std::uint32_t number) const {
    return {slot, number, kind == Kind::kCall};
  }
};

// Records of one type for one block.
struct Run {
  std::uint32_t block = 0;
  Access access = Access::kAtHome;
  Buffer records;
};

// Records for blocks at their home, too few for each block to be worth a run. Among hundreds of
// workers, nearly all scattered records travel so.
struct Singles {
  std::size_t count = 0;
  std::uint32_t highest_block = 0;
  Buffer records;
  Buffer gaps;  // From each record's block to the next one's.
};

// The bytes in which records of one type travel.
class BatchWriter {
 public:
  // Is told of all that a writer will be, and in the same order.
  class Size {
   public:
    void add(Bytes records);
    void add_singles(std::uint32_t block, std::size_t count);

   private:
    friend BatchWriter;
    std::size_t run_bytes_ = 0;
    std::uint32_t runs_ = 0;
    std::uint32_t singles_ = 0;
    std::uint32_t gap_bytes_ = 0;
    std::uint32_t last_block_ = 0;
  };

  // The packing must outlive it.
  BatchWriter(RecordType type, const Size& size, const Packing& packing);
  void add(std::uint32_t block, Access access, Bytes records);
  // They come after all runs, and take least room in order of block.
  void add_singles(std::uint32_t block, Bytes records);
  Buffer finish() const { return memory_.freeze(); }

 private:
  std::size_t record_bytes_;
  const Packing* packing_;
  workspace::BlockMemory memory_;
  Packing::Writer records_;
  std::byte* next_run_;
  std::byte* next_gap_;
  std::uint32_t last_block_ = 0;
};

struct Batch {
  // Nothing if the bytes are not a batch.
  static std::optional<Batch> parse(const Buffer& bytes);
  bool fits(std::uint64_t block_count) const;

  RecordType type;
  std::vector<Run> runs;
  Singles singles;
};

// Sorts the singles of many batches into runs.
std::vector<Run> join(RecordType type, std::vector<Singles> all);

// Gathers records of one type as they come, and gives them back by block.
class RecordSorter {
 public:
  RecordSorter(RecordType type, std::size_t capacity);

  RecordType type() const { return type_; }
  std::size_t size() const { return size_; }
  std::size_t room() const { return capacity_ - size_; }
  bool is_full() const { return size_ == capacity_; }
  std::span<const std::uint32_t> blocks() const { return {blocks_, size_}; }

  // It must not be full. Gives the space for the record.
  Word* add(std::uint32_t block) {
    blocks_[size_] = block;
    return records_ + words_ * size_++;
  }

  // The same for as many as there is room for.
  Word* add(std::span<const std::uint32_t> blocks) {
    std::memcpy(blocks_ + size_, blocks.data(), blocks.size_bytes());
    return records_ + words_ * std::exchange(size_, size_ + blocks.size());
  }

  struct Sorted {
    workspace::BlockMemory memory;
    std::vector<std::pair<std::uint32_t, Bytes>> runs;  // In order of block.

    // They lie end to end.
    Bytes records() const {
      if (runs.empty()) return {};
      return {runs.front().second.data(), std::to_address(runs.back().second.end())};
    }
  };
  // Leaves it empty. Every block's number is below `block_count`.
  Sorted sort(std::uint64_t block_count);

 private:
  RecordType type_;
  std::size_t words_;
  std::size_t capacity_;
  workspace::BlockMemory memory_;
  std::uint32_t* blocks_;
  Word* records_;
  std::size_t size_ = 0;
};

// Calls `function` with the number of words in a record, as a constant if it is a common one.
template <class Function>
void with_words(std::size_t words, Function function) {
  if (words == 2) return function(std::integral_constant<std::size_t, 2>{});
  if (words == 3) return function(std::integral_constant<std::size_t, 3>{});
  if (words == 5) return function(std::integral_constant<std::size_t, 5>{});
  function(words);
}

}  // namespace tarn::exchange
