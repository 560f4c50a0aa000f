// What two further stages of a body need, for a repeated loop whose accesses don't depend on any
// value that it reads.
//
// The *inspection* notes where each access goes, and computes no value. The *planned* stage
// computes the values, and works out no address: its n-th read takes the n-th stream that the
// inspection led to. In each, the compiler drops the other's half of the body. So `%`, `min` and
// any other arithmetic on indices cost nothing once a loop has its plan, and its rows can be
// vectorised.
#pragma once

#include "tarn/detail/dense.hpp"

namespace tarn::detail::planned {

using dense::Word;

inline constexpr int kMostReads = 128;  // Of one iteration.
inline constexpr int kMostWrites = 16;
inline constexpr int kMostStreams = kMostWrites + kMostReads;

// An access that an inspection has met, or the end of an iteration.
struct Noted {
  Word tag;  // A staged::Tag.
  Word index[kMaxRank];
};

// Where one of the body's accesses goes throughout a box. Along a row it takes one element after
// another.
struct Stream {
  Word address, row_bytes;
};

// Some iterations that all make the same accesses. An inspection takes one row.
struct Box {
  Word first[kMaxRank];
  Index rows, count;
  Index results_in_row;
  std::size_t stream_count;
  Stream streams[kMostStreams];  // Those of reads begin at kMostWrites.
  Noted* next;
  Noted* end;
};

template <class T, dense::Stage kUse>
[[gnu::always_inline]] inline auto& cell_in(const Stream* streams, Index number, Index row,
                                            Index at) {
  const Index k = kUse == dense::Stage::kHasRead ? kMostWrites + number : number;
  const Index address = value(streams[k].address) + row * value(streams[k].row_bytes);
  // NOLINTNEXTLINE(performance-no-int-to-ptr)
  return reinterpret_cast<dense::Cell<T, kUse>*>(address)[at];
}

// An inspection loads each of these parts of the state through a pointer of its own. One that
// points to the guard page, and is not loaded, has no say in where the accesses go.
using StateWord = std::uint32_t;
inline constexpr std::size_t kMostStateWords = 512;

// 0 for a state that is only compared whole.
template <class State>
inline constexpr std::size_t kWordsIn = std::is_trivially_destructible_v<State> &&
                                                sizeof(State) <= kMostStateWords * sizeof(StateWord)
                                            ? (sizeof(State) + sizeof(StateWord) - 1) /
                                                  sizeof(StateWord)
                                            : 0;

}  // namespace tarn::detail::planned
