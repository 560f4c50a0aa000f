// Records: iterations that wait for a block, and elements on their way to one.
//
// An iteration's record is in the form that detail::RecordList gives. A write's is the low bits of
// its shifted place, and then its value or term. An assignment to another iteration's element adds
// its own iteration's position. An ordered reduction's value follows its place in its group.
//
// Of a place or a hint, only the bits that tell a block's elements apart survive a journey.
#pragma once

#include <bit>
#include <span>

#include "placement/load_report.hpp"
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

// Gathers records of one type as they come, until they are sorted into batches.
class RecordSorter {
 public:
  RecordSorter(RecordType type, std::size_t capacity)
      : type_(type),
        words_(type.words()),
        capacity_(capacity),
        memory_(capacity * (words_ + 1) * sizeof(Word)),
        blocks_(reinterpret_cast<std::uint32_t*>(memory_.data())),
        records_(blocks_ + capacity) {}

  RecordType type() const { return type_; }
  std::size_t size() const { return size_; }
  std::size_t room() const { return capacity_ - size_; }
  bool is_full() const { return size_ == capacity_; }
  std::span<const std::uint32_t> blocks() const { return {blocks_, size_}; }
  Bytes records() const { return std::as_bytes(std::span(records_, size_ * words_)); }
  void clear() { size_ = 0; }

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
