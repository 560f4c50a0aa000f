// The dense version of a loop's row, in which no access has a slow path to come back from. One that
// would need it leaves the row instead, and the general version takes over. So a read at a constant
// distance along the row is checked once for the whole row, and the loop can be vectorised.
//
// It all rests on what the compiler knows. Where it knows less, as without optimisation, the dense
// version rules itself out.
#pragma once

#include <concepts>
#include <new>
#include <type_traits>

#include "tarn/detail/context.hpp"
#include "tarn/detail/vectors.hpp"

namespace tarn::detail::dense {

// Types of their own, so that the compiler sees that storing one changes nothing else.
enum class Word : Index {};
enum class Stage : std::uint8_t { kBegun, kHasRead, kHasWritten };
template <class T, Stage>
struct Cell {
  enum class Value : T {} value;
};
template <std::floating_point T, Stage kUse>
struct Cell<T, kUse> {
  using Value = T;
  Value value;
};

// The indices of the running row.
struct Span {
  Word i{}, j{}, k{};
  Word first{}, last{};
};

// The compiler passes on what is stored here, and then drops the stores.
struct Iteration {
  struct Forgotten {};
  constexpr Iteration() : at(), written(), added(), stage(), is_first(), clouded() {}
  // NOLINTNEXTLINE(cppcoreguidelines-pro-type-member-init): it tells the compiler just that.
  explicit Iteration(Forgotten /*unused*/) {}

  Word at;       // Along the row.
  Word written;  // As Context::written.
  Word added;    // Likewise, for increments alone.
  Stage stage;
  enum class First : bool {} is_first;  // To get as far as this, in its row.
  Word clouded;  // Known to be 0, until there is a call that the compiler can't see into.
};

[[gnu::tls_model("initial-exec")]] extern constinit thread_local Span span;
[[gnu::tls_model("initial-exec")]] extern constinit thread_local Iteration iteration;

// Iterations before `at` have ended. If there is a slot, that array's reads at some distance along
// the row don't lie in one block. Like leave_window(), it must not be noexcept.
[[noreturn, gnu::cold]] void leave_row(Index at, Slot slot, Index distance);
// The same, for want of a place for the iteration's increment of its own element.
[[noreturn, gnu::cold]] void leave_row_for_terms(Index at, Slot slot);
// Has the worker look at the calling function. It uses none that has destructors or handlers.
void examine();

[[gnu::always_inline]] inline Index value(Word word) { return static_cast<Index>(word); }
[[gnu::always_inline]] inline Index bit_of(Slot slot) { return Index{1} << (slot % 64); }
[[gnu::always_inline]] inline void forget() { new (&iteration) Iteration(Iteration::Forgotten{}); }

[[noreturn, gnu::always_inline]] inline void leave(Index at, Slot slot = kNoSlot,
                                                   Index distance = 0) {
  forget();
  leave_row(at, slot, distance);
}

// What an access has found out from all axes but the last.
struct RowOfArray {
  Slot slot = kNoSlot;
  bool inside = true;
  std::uint64_t block = 0;
  std::uint64_t place = 0;
};

// NOLINTBEGIN(performance-no-int-to-ptr): a shifted address is not a valid pointer until it is
// indexed.

// A block's rows are short and follow one another, but the processor loses track between them.
template <class T>
[[gnu::always_inline]] inline void prefetch_later_row(const T* row) {
  constexpr std::uintptr_t kAheadBytes = 4096, kLineBytes = 64, kUsualLength = 64;
#pragma GCC unroll 8
  for (std::uintptr_t at = 0; at < kUsualLength * sizeof(T); at += kLineBytes)
    __builtin_prefetch(
        reinterpret_cast<const void*>(reinterpret_cast<std::uintptr_t>(row) + kAheadBytes + at));
}

template <class T>
[[gnu::always_inline]] inline T read(const RowOfArray& array, const Axis& axis, Index index) {
  const Index at = value(iteration.at);
  const auto distance = static_cast<std::uint64_t>(index) - at;
  bool follows_row = __builtin_constant_p(distance);
  const std::uint64_t first = follows_row ? value(span.first) + distance : index;
  const std::uint64_t last = follows_row ? value(span.last) + distance : index;
  const std::uint64_t block = axis.block_extent.divide(static_cast<Index>(first));
  // Without branches, one test is all that is left in a loop which reads only now and then.
  const bool uncut = (last < axis.limit) & (first <= last) &
                     (axis.block_extent.divide(static_cast<Index>(last)) == block);
  if (!(uncut & array.inside & ((value(iteration.written) & bit_of(array.slot)) == 0)))
    leave(at, follows_row && !uncut ? array.slot : kNoSlot, static_cast<Index>(distance));
  const std::uintptr_t base = context.tables[array.slot][array.block + block];
  if (base == 0) leave(at);
  if (iteration.stage == Stage::kBegun) iteration.stage = Stage::kHasRead;
  using Read = Cell<T, Stage::kHasRead>;
  const Read* cell = reinterpret_cast<const Read*>(base + array.place * sizeof(T)) + index;
  if (follows_row && distance == 0 && static_cast<bool>(iteration.is_first))
    prefetch_later_row(cell);
  return static_cast<T>(cell->value);
}

[[gnu::always_inline]] inline bool is_own(const Point4& index) {
  return index[0] == value(span.i) && index[1] == value(span.j) && index[2] == value(span.k) &&
         index[3] == value(iteration.at);
}

template <class T>
[[gnu::always_inline]] inline void assign(const RowOfArray& array, const Point4& index,
                                          T assigned) {
  const Index at = value(iteration.at);
  if (!is_own(index) || (value(iteration.added) & bit_of(array.slot)) != 0) leave(at);
  const Target& target = context.targets[array.slot];
  if (target.values == 0) leave(at);
  using Written = Cell<T, Stage::kHasWritten>;
  Written* const cell = reinterpret_cast<Written*>(target.values + array.place * sizeof(T)) + at;
  if (static_cast<bool>(iteration.is_first)) prefetch_later_row(cell);
  cell->value = static_cast<typename Written::Value>(assigned);
  reinterpret_cast<Mark*>(target.marks + array.place)[at] = Mark::kWritten;
  iteration.written = Word{value(iteration.written) | bit_of(array.slot)};
  iteration.stage = Stage::kHasWritten;
}

template <class T>
using Term = std::conditional_t<std::is_floating_point_v<T>, double, Bits>;

// The term is stored, and not added, so an iteration may run twice. If it leaves the row, the
// worker takes its mark away again.
template <class T>
[[gnu::always_inline]] inline void add(const RowOfArray& array, const Point4& index, T increment) {
  const Index at = value(iteration.at);
  if (!is_own(index) || (value(iteration.written) & bit_of(array.slot)) != 0) leave(at);
  const Target& target = context.targets[array.slot];
  if (target.terms == 0) {
    forget();
    leave_row_for_terms(at, array.slot);
  }
  using Written = Cell<Term<T>, Stage::kHasWritten>;
  Written* const cell = reinterpret_cast<Written*>(target.terms + array.place * sizeof(Bits)) + at;
  if (static_cast<bool>(iteration.is_first)) prefetch_later_row(cell);
  cell->value = static_cast<typename Written::Value>(static_cast<Term<T>>(increment));
  reinterpret_cast<Mark*>(target.term_marks + array.place)[at] = Mark::kWritten;
  iteration.written = Word{value(iteration.written) | bit_of(array.slot)};
  iteration.added = Word{value(iteration.added) | bit_of(array.slot)};
  iteration.stage = Stage::kHasWritten;
}
// NOLINTEND(performance-no-int-to-ptr)

// The compiler stores the members of a tuple in vectors only if they have one type.
template <class Result>
[[gnu::always_inline]] inline void store(const Result& result, Result* place) {
  if constexpr (std::is_class_v<Result> && alignof(Result) == sizeof(Word) &&
                sizeof(Result) <= 64) {
    enum class [[gnu::may_alias]] Part : Bits{};
#pragma GCC unroll 8
    for (std::size_t k = 0; k < sizeof(Result) / sizeof(Part); ++k) {
      Part part{};
      std::memcpy(&part, reinterpret_cast<const std::byte*>(&result) + k * sizeof part,
                  sizeof part);
      reinterpret_cast<Part*>(place)[k] = part;
    }
  } else {
    new (place) Result(result);
  }
}

template <int Rank, bool kIsFirst, class Result, class State>
[[TARN_FLATTENED]] inline void iterate(const State& bound, const Span& row, Index done,
                                       Result* results) {
  iteration.is_first = Iteration::First{kIsFirst};
  const Index at = value(row.first) + done;
  iteration.at = Word{at};
  iteration.written = iteration.added = Word{};
  iteration.stage = Stage::kBegun;
  const Point<Rank> index = narrow<Rank>({value(row.i), value(row.j), value(row.k), at});
  if constexpr (std::is_void_v<Result>) {
    bound(index);
  } else {
    store(bound(index), results + done);
  }
}

// Unless the compiler removes this, it gives the calling function a destructor.
[[gnu::always_inline]] inline void rule_out() {
  struct Destructor {
    [[gnu::always_inline]] ~Destructor() { asm volatile(""); }
  } const destructor;
  examine();
}

// The compiler knows that this is true only if it has inlined all of it into a dense version.
template <int Rank, class State, class Result>
[[TARN_FLATTENED]] inline bool run_iterations(const void* state, Index count, void* space) {
  if (TARN_ONE_VERSION || TARN_SANITIZED || !is_in(Version::kDense)) return false;
  const State& bound = *static_cast<const State*>(state);
  const Point4& start = context.index;
  const Span row{Word{Rank > 3 ? start[0] : 0}, Word{Rank > 2 ? start[1] : 0},
                 Word{Rank > 1 ? start[2] : 0}, Word{start[3]}, Word{start[3] + count - 1}};
  // Copied whole, it would pass through the stack, and wait there for the last row's stores.
  span.i = row.i, span.j = row.j, span.k = row.k, span.first = row.first, span.last = row.last;
  auto* const results = static_cast<Result*>(space);

  // The first iteration that gets far enough runs again, in a second loop. There the compiler knows
  // that its checks have passed, if there is no other way in; and it hoists the body's own tests,
  // if that way is likely.
  constexpr Stage kFarEnough = std::is_void_v<Result> ? Stage::kHasWritten : Stage::kHasRead;
  Index done = 0;
  for (;; ++done) {
    if (done == count) return true;
    iteration.clouded = Word{};
    iterate<Rank, true>(bound, row, done, results);
    if (iteration.clouded != Word{}) return false;
    const Stage stage = iteration.stage;
    forget();
    if (stage >= kFarEnough) [[likely]]
      break;
  }
  // The compiler vectorises this behind its own test that the rows read and written don't overlap.
  for (; done < count; ++done) {
    iterate<Rank, false>(bound, row, done, results);
    forget();
  }
  return true;
}

// False if the row has no iterations, and is only to be examined.
[[gnu::always_inline]] inline bool begin_row(Index count) {
  if (count > 0) return true;
  examine();
  asm volatile("");  // Keeps the frame on the stack to be examined.
  return false;
}

// Runs `count` iterations from Context::index, or calls examine() if that is 0. A processor without
// these vectors does without it. The state is read-only, but unless it is told so, the compiler
// loads it again after each result that is stored, and doesn't vectorise.
template <int Rank, class State, class Result>
[[TARN_INLINES_ALL, TARN_MIDDLE_TARGET]] void run_row(const void* __restrict state, Index count,
                                                      void* __restrict space) {
  if (!begin_row(count)) return;
  begin_version<Version::kDense>();
  if (!run_iterations<Rank, State, Result>(state, count, space)) rule_out();
}

// The same for vectors of 64 bytes. If it can't be used, it does nothing at all.
#if TARN_WIDER_TARGETS
template <int Rank, class State, class Result>
[[TARN_INLINES_ALL, TARN_WIDE_TARGET]] void run_wide_row(const void* __restrict state, Index count,
                                                         void* __restrict space) {
  if (rest_may_differ() || !begin_row(count)) return;
  begin_version<Version::kDense>();
  if (!run_iterations<Rank, State, Result>(state, count, space)) rule_out();
}
#else
template <int Rank, class State, class Result>
void run_wide_row(const void* /*state*/, Index /*count*/, void* /*space*/) {}
#endif

}  // namespace tarn::detail::dense
