// The flat versions of a body, for arrays that lie whole and in row-major order in the program.
//
// No access comes back from the runtime. One that can't go on leaves, and the runtime then runs its
// chunk again, or drops the whole loop and launches it. So these versions report no errors, and run
// only if the compiler's plugin has found that the body does nothing but use arrays and
// mathematics.
#pragma once

#include "tarn/detail/dense.hpp"

// The plugin replaces these, and knows all that is named so for Tarn's own. As the library defines
// them, no body is pure.
extern "C" {
bool tarn_flat_is_pure() noexcept;  // Of the calling function.
bool tarn_flat_never() noexcept;
// The part of a row in which every test of tarn_flat_index() goes its usual way.
tarn::Index tarn_flat_first(tarn::Index first, tarn::Index end) noexcept;
tarn::Index tarn_flat_end() noexcept;
[[gnu::const]] tarn::Index tarn_flat_index(tarn::Index at) noexcept;
[[gnu::const]] tarn::Index tarn_flat_load(const void* windows, tarn::Index word) noexcept;
// Apart from its own locals, a pure body stores only through these.
[[gnu::const]] void* tarn_flat_place(tarn::Index address) noexcept;
}

namespace tarn::detail::flat {

using dense::value;
using dense::Word;

// An array's window is its slot modulo this. The plugin knows the size of all windows.
inline constexpr Slot kWindows = 64;

// The words of a window. The first three hold the array's slot if it is so.
enum Field : std::uint8_t {
  kIsHeld,
  kIsKnown,    // No block is kUnknown.
  kIsDrafted,  // The last three are set.
  kValues,     // As they were before the loop.
  kBlocks,     // A BlockState for each.
  kDraft,      // Where iterations put their own elements.
  kMarks,      // A Stamp for each of those.
  kStamp,      // It is even, and marks an assignment. The next one marks an increment.
  kFields
};
using Windows = std::array<std::array<Index, kFields>, kWindows>;

// A block is known once the step has read it or assigned all of it, as nobody else can then change
// the values that the step sees.
enum class BlockState : std::uint8_t { kUnknown, kJustRead, kKnown };
enum class Stamp : std::uint32_t {};

// A write of another element than the iteration's own.
struct Entry {
  static constexpr int kBlockShift = 7, kPlaceShift = 28;

  Word key;   // From the lowest bit: whether it adds, the window, the block and the place.
  Word bits;  // A float's increment is a double.
};
struct Log {
  enum class Place : Index {} next, end;
};

// The compiler passes on what is stored here, and then drops the stores.
struct Iteration {
  struct Forgotten {};
  enum class Fact : Index {};
  constexpr Iteration()
      : windows(), is_inner(), index(), assigned(), added(), logged(), first_entry() {}
  // NOLINTNEXTLINE(cppcoreguidelines-pro-type-member-init): it tells the compiler just that.
  explicit Iteration(Forgotten /*unused*/) {}

  const void* windows;
  Fact is_inner, index[kMaxRank];
  Fact assigned, added, logged;  // A bit for each window. The first two are for own elements.
  Fact first_entry;
};
using Fact = Iteration::Fact;

enum class Need : std::uint8_t { kNothing, kWorkers, kArray, kDraft };

extern "C" {
[[gnu::tls_model("initial-exec")]] extern constinit thread_local Log tarn_flat_log;
[[gnu::tls_model("initial-exec")]] extern constinit thread_local Iteration tarn_flat_iteration;
[[noreturn, gnu::cold]] void tarn_flat_leave(Need need, Slot slot) noexcept;
}

// Only the plugin for g++ has the passes. A sanitizer's checks would make every body impure.
#if defined(TARN_HAS_PLUGIN) && TARN_WIDER_TARGETS && defined(__OPTIMIZE__) && !TARN_SANITIZED
inline constexpr bool kIsCompiled = true;
#else
inline constexpr bool kIsCompiled = false;
#endif

[[gnu::always_inline]] inline void forget() {
  new (&tarn_flat_iteration) Iteration(Iteration::Forgotten{});
}
[[noreturn, gnu::always_inline]] inline void leave(Need need, Slot slot = kNoSlot) {
  forget();
  tarn_flat_leave(need, slot);
}

// These are inlined only into the flat versions, so that no other has to be rid of them. In a large
// file g++ would leave a clone of one out of line, and the body would count as impure.
struct Access {
  Slot slot;
  bool inside;
  std::uint64_t place, block;
  Index i, j, k, l;

  Index field(Field which) const {
    return tarn_flat_load(tarn_flat_iteration.windows, slot % kWindows * kFields + which);
  }
  template <class T>
  T& at(Field which, std::uint64_t offset) const {
    return static_cast<T*>(tarn_flat_place(field(which)))[offset];
  }
  bool is_in(Fact set) const { return (static_cast<Index>(set) & dense::bit_of(slot)) != 0; }
  void put_in(Fact& set) const { set = Fact{static_cast<Index>(set) | dense::bit_of(slot)}; }
  Index key() const {
    return static_cast<Index>(place << Entry::kPlaceShift | block << Entry::kBlockShift |
                              slot % kWindows << 1);
  }
  bool is_own() const {
    const Fact* const own = tarn_flat_iteration.index;
    return Fact{i} == own[0] && Fact{j} == own[1] && Fact{k} == own[2] && Fact{l} == own[3];
  }
  bool is_always_own() const {
    bool own = is_own();
    return (__builtin_constant_p(own) & int{own}) != 0;
  }

  template <class T>
  [[gnu::noclone]] T old() const {
    return static_cast<T>(at<const dense::Cell<T, dense::Stage::kHasRead>>(kValues, place).value);
  }
  template <class T>
  [[gnu::noclone]] auto& drafted() const {
    return at<dense::Cell<T, dense::Stage::kHasWritten>>(kDraft, place).value;
  }

  template <class T>
  [[gnu::noclone]] T read() const {
    const Iteration& iteration = tarn_flat_iteration;
    if (!inside) leave(Need::kWorkers);
    if (field(kIsKnown) != slot) {
      if (iteration.is_inner != Fact{} || field(kIsHeld) != slot) leave(Need::kArray, slot);
      if (!(is_in(iteration.assigned) && is_own()) &&
          at<BlockState>(kBlocks, block) == BlockState::kUnknown)
        at<BlockState>(kBlocks, block) = BlockState::kJustRead;
    }
    if (is_in(iteration.logged)) {
      const auto end = static_cast<Index>(tarn_flat_log.next);
      for (auto next = static_cast<Index>(iteration.first_entry); next != end;
           next += sizeof(Entry))
        if ((value(static_cast<const Entry*>(tarn_flat_place(next))->key) & ~1) == key())
          leave(Need::kWorkers);
    }
    if ((is_in(iteration.assigned) || is_in(iteration.added)) && is_own())
      return static_cast<T>(drafted<T>());
    return old<T>();
  }

  [[gnu::noclone]] void log(bool adds, Bits bits) const {
    if (!inside || tarn_flat_log.next == tarn_flat_log.end) leave(Need::kWorkers);
    if (field(kIsHeld) != slot) leave(Need::kArray, slot);
    const auto next = static_cast<Index>(tarn_flat_log.next);
    auto* const entry = static_cast<Entry*>(tarn_flat_place(next));
    entry->key = Word{key() | Index{adds}};
    entry->bits = static_cast<Word>(bits);
    tarn_flat_log.next = static_cast<Log::Place>(next + sizeof(Entry));
    put_in(tarn_flat_iteration.logged);
  }

  [[gnu::noclone]] void expect_draft() const {
    if (!inside) leave(Need::kWorkers);
    if (field(kIsDrafted) != slot) leave(Need::kDraft, slot);
  }
  template <class T>
  [[gnu::noclone]] void draft(T result, bool is_sum) const {
    drafted<T>() = static_cast<std::remove_reference_t<decltype(drafted<T>())>>(result);
    at<Stamp>(kMarks, place) = static_cast<Stamp>(field(kStamp) + is_sum);
  }

  template <class T>
  [[gnu::noclone]] void assign(T assigned) const {
    if (!is_always_own()) return log(false, to_bits(assigned));
    expect_draft();
    draft(assigned, false);
    put_in(tarn_flat_iteration.assigned);
  }

  // A float and one term of its own type are rounded once, as their exact sum would be.
  template <class T, class Term>
  [[gnu::noclone]] void add(Term term) const {
    constexpr bool kIsFloat = std::is_floating_point_v<T>;
    Iteration& iteration = tarn_flat_iteration;
    if (!std::is_same_v<T, Term> || !is_always_own())
      return log(true, to_bits(static_cast<dense::Term<T>>(term)));
    expect_draft();
    if (kIsFloat && is_in(iteration.added)) leave(Need::kWorkers);
    const bool is_assigned = is_in(iteration.assigned);
    using Sum = std::conditional_t<kIsFloat, T, Bits>;
    const T before =
        is_assigned || is_in(iteration.added) ? static_cast<T>(drafted<T>()) : old<T>();
    draft(static_cast<T>(static_cast<Sum>(before) + static_cast<Sum>(term)), !is_assigned);
    put_in(iteration.added);
  }
};

// Of `on`, which is a plain call here.
inline void expect_anchor(Slot slot, bool is_inside) {
  if (!is_inside) leave(Need::kWorkers);
  if (Access{slot, true, 0, 0, 0, 0, 0, 0}.field(kIsHeld) != slot) leave(Need::kArray, slot);
}

// Each is for the iterations of one row from `first` to `end`, and gives -1 if the body is impure.
// `results` is the address that the row's first iteration of all would have.
struct Rows {
  using Run = Index (*)(const void* state, const Windows* windows, Index i, Index j, Index k,
                        Index first, Index end, Index results);
  Run checked;  // It runs them all.
  // It needs vectors of 32 bytes. It runs up to the end of an interior, and gives that end.
  Run with_interior;
};

template <int Rank, class State, class Result>
struct RowsOf {
  template <bool kIsInner>
  static void iterate(const void* state, const Windows* windows, const Point4& index,
                      Index results) {
    Iteration& iteration = tarn_flat_iteration;
    iteration.windows = windows;
    iteration.is_inner = Fact{kIsInner};
    iteration.index[0] = Fact{Rank > 3 ? index[0] : 0};
    iteration.index[1] = Fact{Rank > 2 ? index[1] : 0};
    iteration.index[2] = Fact{Rank > 1 ? index[2] : 0};
    iteration.index[3] = Fact{index[3]};
    iteration.assigned = iteration.added = iteration.logged = Fact{};
    iteration.first_entry = static_cast<Fact>(tarn_flat_log.next);
    const State& bound = *static_cast<const State*>(state);
    if constexpr (std::is_void_v<Result>) {
      bound(narrow<Rank>(index));
    } else {
      dense::store(bound(narrow<Rank>(index)),
                   static_cast<Result*>(tarn_flat_place(results)) + index[3]);
    }
    forget();
  }

  [[TARN_INLINES_ALL, gnu::noipa]] static Index tarn_flat_checked(const void* __restrict state,
                                                                  const Windows* windows, Index i,
                                                                  Index j, Index k, Index first,
                                                                  Index end, Index results) {
    if (!tarn_flat_is_pure()) return -1;
    begin_version<Version::kFlat>();
    for (Index at = first; at < end; ++at) iterate<false>(state, windows, {i, j, k, at}, results);
    return end;
  }

  [[TARN_INLINES_ALL, TARN_MIDDLE_TARGET, gnu::noipa]] static Index with_interior(
      const void* __restrict state, const Windows* windows, Index i, Index j, Index k, Index first,
      Index end, Index results) {
    if (!tarn_flat_is_pure()) return -1;
    begin_version<Version::kFlat>();
    const Index from = tarn_flat_first(first, end), to = tarn_flat_end();
    if (from >= to) return first;
    if (from > first) tarn_flat_checked(state, windows, i, j, k, first, from, results);
#ifndef __clang__
#pragma GCC ivdep  // No iteration reads what any writes.
#endif
    for (Index at = from; at < to; ++at)
      iterate<true>(state, windows, {i, j, k, tarn_flat_index(at)}, results);
    return to;
  }

  static constexpr Rows kBoth{tarn_flat_checked, with_interior};
};

template <int Rank, class State, class Result>
inline constexpr const Rows* kRowsOf = [] {
  if constexpr (kIsCompiled)
    return &RowsOf<Rank, State, Result>::kBoth;
  else
    return nullptr;
}();

}  // namespace tarn::detail::flat
