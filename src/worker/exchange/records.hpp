// Records: iterations that wait for a block, and elements on their way to one.
//
// An iteration's record is in the form that detail::RecordList gives. A write's is the low bits of
// its shifted place, and then its value. An ordered reduction's value follows its place in its
// group.
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <span>

#include "placement/census.hpp"
#include "worker/workspace/array.hpp"
#include "worker/workspace/memory.hpp"

namespace tarn::exchange {

using Word = std::uint32_t;
using placement::Access;

inline constexpr std::uint32_t kMostCarried = 40;

struct RecordType {
  enum class Kind : std::uint16_t { kRead, kCall, kWrite, kValue };
  detail::Slot slot = detail::kNoSlot;
  Kind kind = Kind::kRead;
  std::uint16_t carried = 0;  // The values that the iteration has read so far, or a value's words.

  auto operator<=>(const RecordType&) const = default;
  constexpr bool is_iteration() const { return kind < Kind::kWrite; }
  constexpr std::size_t words() const {
    return is_iteration() ? 2 + 3 * carried : kind == Kind::kWrite ? 3 : 1 + carried;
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

// The bytes in which runs of one type travel.
class BatchWriter {
 public:
  static std::size_t bytes_for(std::size_t runs, std::size_t record_bytes);

  BatchWriter(RecordType type, std::size_t bytes);
  void add(std::uint32_t block, Access access, Bytes records);
  Buffer finish() const { return memory_.freeze(); }

 private:
  std::size_t record_bytes_;
  workspace::BlockMemory memory_;
  std::byte* next_;
};

struct Batch {
  // Nothing if the bytes are not a batch.
  static std::optional<Batch> parse(const Buffer& bytes);

  RecordType type;
  std::vector<Run> runs;
};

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

  struct Sorted {
    workspace::BlockMemory memory;
    std::vector<std::pair<std::uint32_t, Bytes>> runs;  // In order of block.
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
