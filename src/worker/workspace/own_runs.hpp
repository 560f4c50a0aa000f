// One iteration's assignments to one array, for as long as they come in *runs*: each next to the
// one before it, as when a body writes a column or a row.
#pragma once

#include <vector>

#include "worker/workspace/line.hpp"

namespace tarn::workspace {

class OwnRuns {
 public:
  // Forgets any earlier runs.
  void begin(const OpenArray& array);
  const OpenArray& array() const { return *array_; }
  detail::Slot slot() const { return slot_; }
  int axis() const { return newest_.axis; }

  // False unless the index goes on with the newest run, and that needs no more memory.
  [[gnu::always_inline]] bool extend(const Point4& index, Bits value) {
    if (((index[0] ^ next_[0]) | (index[1] ^ next_[1]) | (index[2] ^ next_[2]) |
         (index[3] ^ next_[3])) != 0 ||
        newest_.count == most_in_newest_)
      return false;
    next_[newest_.axis] += newest_.step;
    ++newest_.count;
    std::memcpy(std::exchange(end_, end_ + element_size_), &value, sizeof value);
    return true;
  }
  // These take indices that the array has.
  void assign(const Point4& index, Bits value);
  void assign(const Line& line, const std::byte* values);

  // Whether find() can tell about this index quickly. Otherwise it may not be called.
  [[gnu::always_inline]] bool can_find(const Point4& index) const {
    return older_.size() <= kMostSearched || !is_among_older(index);
  }
  // The element's latest value, or null if it has none.
  [[gnu::always_inline]] std::byte* find(const Point4& index) {
    if (std::byte* value = find_in(newest_, index)) return value;
    return !older_.empty() && is_among_older(index) ? find_in_older(index) : nullptr;
  }

  // An element counts once for each run that has it.
  std::size_t count() const { return newest_.start + newest_.count; }
  // Whether they are so many and so short that single elements would be kept better.
  bool are_scattered() const { return older_.size() >= kMostSearched && !are_long(); }
  bool are_long() const { return count() >= kLeastLength * (older_.size() + 1); }
  std::size_t bytes() const { return values_.capacity() + older_.capacity() * sizeof(Run); }

  // Uses them up. Calls `visit(line, values)` for each, oldest first.
  template <class Visit>
  void drain(Visit visit) {
    for (const Run& run : older_) visit(ascending(run), value_at(run.start));
    if (newest_.count > 0) visit(ascending(newest_), value_at(newest_.start));
  }

 private:
  static constexpr std::size_t kMostSearched = 8;
  static constexpr std::size_t kLeastLength = 4;

  struct Run {
    Point4 first{};
    int axis = kMaxRank - 1;
    Index step = 1;  // Or -1.
    Index count = 0;
    std::size_t start = 0;  // Among all the values.
  };

  std::byte* value_at(std::size_t position) { return values_.data() + position * element_size_; }
  [[gnu::always_inline]] std::byte* find_in(const Run& run, const Point4& index) {
    const Index i = index[0] - run.first[0], j = index[1] - run.first[1],
                k = index[2] - run.first[2], l = index[3] - run.first[3];
    const Index along = run.axis == 3 ? l : run.axis == 2 ? k : run.axis == 1 ? j : i;
    const auto position = static_cast<std::size_t>(along * run.step);
    if (position >= static_cast<std::size_t>(run.count) ||
        int{i != 0} + int{j != 0} + int{k != 0} + int{l != 0} != int{along != 0})
      return nullptr;
    return value_at(run.start + position);
  }
  [[gnu::always_inline]] bool is_among_older(const Point4& index) const {
    bool is_among = true;
#pragma GCC unroll 4
    for (int a = 0; a < kMaxRank; ++a) is_among &= index[a] >= low_[a] && index[a] <= high_[a];
    return is_among;
  }
  std::byte* find_in_older(const Point4& index);
  bool turn_to(const Point4& index);
  void start_run(const Point4& first);
  void make_room(Index count);
  Line ascending(const Run& run);

  detail::Slot slot_ = detail::kNoSlot;
  std::uint32_t element_size_ = 0;
  Run newest_;
  Point4 next_{};             // The index that would extend it,
  Index most_in_newest_ = 0;  // up to this count.
  std::byte* end_ = nullptr;
  const OpenArray* array_ = nullptr;
  std::vector<Run> older_;
  Point4 low_{}, high_{};  // The corners of a box around those.
  std::vector<std::byte> values_;
};

}  // namespace tarn::workspace
