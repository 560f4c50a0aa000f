// The version of a loop's body that runs a list of iterations from anywhere in its domain.
#pragma once

#include <algorithm>
#include <bit>

#include "tarn/detail/kernel.hpp"

namespace tarn::detail {

// Packs an index into the high bits of a word, with a field for each axis.
struct IndexCode {
  Point4 shifts{};
  Point4 masks{};
  int spare_bits = 0;  // Below those. A domain is small enough to leave 16.

  static IndexCode of(const Point4& extents, int most_spare_bits) {
    IndexCode code;
    int used = 0;
    for (int a = kMaxRank - 1; a >= 0; --a) {
      const auto bits =
          static_cast<int>(std::bit_width(static_cast<std::uint64_t>(extents[a] - 1)));
      code.shifts[a] = bits > 0 ? used : 0;
      code.masks[a] = (Index{1} << bits) - 1;
      used += bits;
    }
    code.spare_bits = std::min(most_spare_bits, 64 - used);
    for (Index& shift : code.shifts) shift += code.spare_bits;
    return code;
  }

  std::uint64_t word_for(const Point4& index) const {
    std::uint64_t word = 0;
    for (int a = 0; a < kMaxRank; ++a) word += static_cast<std::uint64_t>(index[a]) << shifts[a];
    return word;
  }
  [[gnu::always_inline]] Index along(int axis, std::uint64_t word) const {
    return static_cast<Index>(word >> shifts[axis]) & masks[axis];
  }
  Point4 index_in(std::uint64_t word) const {
    return {along(0, word), along(1, word), along(2, word), along(3, word)};
  }
  // A word without its spare bits is a position in this.
  Lattice lattice() const {
    return {.count = {masks[0] + 1, masks[1] + 1, masks[2] + 1, masks[3] + 1}};
  }
};

// A record begins with an iteration's index, in two words. Their spare bits are a *hint*: about
// where in its block it will read. Then come three words for each value that it has read before.
struct RecordList {
  static constexpr std::size_t kAhead = 16;  // This many more records can be read, if not trusted.
  static constexpr std::size_t kStreamedAhead = std::size_t{64} << 10;

  const std::uint32_t* next = nullptr;
  const std::uint32_t* end = nullptr;
  std::size_t words = 2;  // In each.
  IndexCode code;
  const std::uintptr_t* const* tables = nullptr;  // What each begins with as Context::tables.

  // Of the running iteration: the reads that the runtime has seen, and the thread's count of
  // allocations when it began.
  std::uint32_t reads = 0;
  const std::uint64_t* allocations = nullptr;
  std::uint64_t allocations_before = 0;

  // What to prefetch: the hinted element, and a little more of the block for each record.
  std::uintptr_t block = 0;
  std::uint32_t hint_shift = 0;
  std::uint32_t hint_mask = 0;
  std::uintptr_t hint_scale = 0;
  std::uintptr_t stream = 0;
  std::uintptr_t stream_end = 0;

  // A reduction's values, and their positions in the code's lattice.
  void* values = nullptr;
  Index* iterations = nullptr;
  std::size_t results = 0;

  // NOLINTBEGIN(performance-no-int-to-ptr): the addresses are only hints.
  [[gnu::always_inline]] void prefetch() {
    const std::uint32_t hint = (next[kAhead * words] - hint_shift) & hint_mask;
    const std::uintptr_t wanted = block + hint * hint_scale;
    __builtin_prefetch(reinterpret_cast<const void*>(wanted));
    if (stream >= std::min(wanted + kStreamedAhead, stream_end)) return;
#pragma GCC unroll 4
    for (int line = 0; line < 4; ++line, stream += 64)
      __builtin_prefetch(reinterpret_cast<const void*>(stream), 0, 2);
  }
  // NOLINTEND(performance-no-int-to-ptr)
};

// The runtime can abandon an iteration only if all of the body is inlined here.
template <int Rank, class State, class Result>
[[TARN_INLINES_ALL]] void run_records(const void* state, RecordList& list) {
  const State& bound = *static_cast<const State*>(state);
  begin_version<Version::kGeneral>();
  Context& current = context;
  while (list.next != list.end) {
    std::uint64_t word = 0;
    std::memcpy(&word, list.next, sizeof word);
    list.prefetch();
    list.next += list.words;
    list.reads = 0;
    list.allocations_before = *list.allocations;
    Point<Rank> index;
#pragma GCC unroll 4
    for (int a = kMaxRank - Rank; a < kMaxRank; ++a)
      current.index[a] = index[a - (kMaxRank - Rank)] = list.code.along(a, word);
    current.tables = list.tables;
    current.written = 0;
    current.log.own = 0;
    if constexpr (std::is_void_v<Result>) {
      bound(index);
    } else {
      const Result value = bound(index);
      new (static_cast<Result*>(list.values) + list.results) Result(value);
      list.iterations[list.results++] = static_cast<Index>(word >> list.code.spare_bits);
    }
    if (current.needs_attention()) [[unlikely]]
      end_iteration();
  }
}

}  // namespace tarn::detail
