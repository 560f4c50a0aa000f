// The interior of a row in a worker's blocks, for a body that tests, clamps or wraps its indices.
//
// The compiler's plugin works out before each row where all those tests go their usual way, and
// where each read stays in one block. That part has no tests and no lookups, so it is vectorised.
// The dense and general versions run the rest, and all of any other body.
#pragma once

#include "tarn/detail/flat.hpp"

extern "C" {
// Whether the calling function's interior is worth having.
bool tarn_flat_has_ends() noexcept;
// Each gives its first argument, or the word at that address. For one that follows the row, the
// first may instead give its value somewhere in the row.
[[gnu::const]] std::uint64_t tarn_flat_typical(std::uint64_t index) noexcept;
[[gnu::const]] std::uint64_t tarn_flat_peek(std::uint64_t address, const void* readable) noexcept;
// Gives `base` unless that is 0. Before a row it may then give a shifted address that is valid for
// the block's row with that place. `block` has the slot in its upper half. A call that is dropped
// or repeated changes only what is fetched ahead.
[[gnu::const]] std::uint64_t tarn_flat_halo(std::uint64_t base, std::uint64_t block,
                                            std::uint64_t place, bool is_before_row) noexcept;
// As dense::leave_row().
[[noreturn, gnu::cold]] void tarn_flat_leave_row(tarn::Index at) noexcept;
}

namespace tarn::detail::interior {

using flat::Fact;
using flat::tarn_flat_iteration;

// These are inlined only into this version, as flat::Access is.
struct Access {
  // Plain numbers, as the plugin can't follow one through a struct that is copied.
  Slot slot;
  bool has_row;
  std::uint64_t row_block, row_place;
  std::uint64_t limit, reciprocal;  // Of the last axis.
  Index i, j, k, l;

  [[noreturn, gnu::always_inline]] static void leave() {
    const auto at = static_cast<Index>(tarn_flat_iteration.index[3]);
    flat::forget();
    tarn_flat_leave_row(at);
  }
  static std::uint64_t peek(std::uint64_t address) {
    return tarn_flat_peek(address, tarn_flat_iteration.windows);
  }
  static std::uint64_t in_context(std::size_t offset) {
    return tarn_flat_load(tarn_flat_iteration.windows, static_cast<Index>(offset / sizeof(Bits)));
  }
  bool is_in(Fact set) const { return (static_cast<Index>(set) & dense::bit_of(slot)) != 0; }
  void put_in(Fact& set) const { set = Fact{static_cast<Index>(set) | dense::bit_of(slot)}; }
  template <class Cell>
  Cell& at(std::uint64_t base) const {
    return static_cast<Cell*>(tarn_flat_place(static_cast<Index>(base)))[row_place + l];
  }

  template <class T>
  [[gnu::noclone]] T read() const {
    const std::uint64_t along = l, typical = tarn_flat_typical(along);
    if (!has_row || typical >= limit || along >= limit) leave();
    const std::uint64_t block = Divisor{reciprocal}.divide(static_cast<Index>(typical));
    const std::uint64_t extent = ~std::uint64_t{0} / reciprocal;
    if (along - block * extent >= extent) leave();
    if (is_in(tarn_flat_iteration.assigned) || is_in(tarn_flat_iteration.added)) leave();
    const std::uint64_t table = peek(in_context(offsetof(Context, tables)) + slot * sizeof(void*));
    const std::uint64_t base =
        tarn_flat_halo(peek(table + (row_block + block) * sizeof(void*)),
                       (std::uint64_t{slot} << 32) + row_block + block, row_place + typical, false);
    if (base == 0) leave();
    return static_cast<T>(at<const dense::Cell<T, dense::Stage::kHasRead>>(base).value);
  }

  // The two offsets are of members of Target.
  template <class T>
  [[gnu::noclone]] void write(std::size_t values, std::size_t marks, T written) const {
    const Fact* const own = tarn_flat_iteration.index;
    if (Fact{i} != own[0] || Fact{j} != own[1] || Fact{k} != own[2] || Fact{l} != own[3] ||
        !has_row || is_in(tarn_flat_iteration.added))
      leave();
    const std::uint64_t target = in_context(offsetof(Context, targets)) + slot * sizeof(Target);
    if (peek(target + values) == 0) leave();
    using Cell = dense::Cell<T, dense::Stage::kHasWritten>;
    at<Cell>(peek(target + values)).value = static_cast<typename Cell::Value>(written);
    at<Mark>(peek(target + marks)) = Mark::kWritten;
  }

  template <class T>
  [[gnu::noclone]] void assign(T assigned) const {
    write(offsetof(Target, values), offsetof(Target, marks), assigned);
    put_in(tarn_flat_iteration.assigned);
  }

  // As dense::add().
  template <class T>
  [[gnu::noclone]] void add(T term) const {
    if (is_in(tarn_flat_iteration.assigned)) leave();
    write(offsetof(Target, terms), offsetof(Target, term_marks), static_cast<dense::Term<T>>(term));
    put_in(tarn_flat_iteration.added);
  }
};

struct RowPart {
  static constexpr Index kNever = -1;  // As `first`: the body has no such version.

  Index first = kNever, end = kNever;
};

// Finds the interior of a row, and runs it if it `may_run` and begins at `first`. `results` is as
// in flat::Rows.
using Run = RowPart (*)(const void* state, const Context* running, Index i, Index j, Index k,
                        Index first, Index end, Index results, bool may_run);

template <int Rank, class State, class Result>
[[TARN_INLINES_ALL, TARN_MIDDLE_TARGET, gnu::noipa]] RowPart run(const void* __restrict state,
                                                                 const Context* running, Index i,
                                                                 Index j, Index k, Index first,
                                                                 Index end, Index results,
                                                                 bool may_run) {
  if (!tarn_flat_is_pure() || !tarn_flat_has_ends()) return {};
  begin_version<Version::kInterior>();
  const Index from = tarn_flat_first(first, end), to = tarn_flat_end();
  if (from == first && may_run) {
#ifndef __clang__
#pragma GCC ivdep  // No iteration reads what any writes.
#endif
    for (Index at = first; at < to; ++at)
      flat::RowsOf<Rank, State, Result>::template iterate<true>(
          state, running, {i, j, k, tarn_flat_index(at)}, results);
  }
  return {from, to};
}

template <int Rank, class State, class Result>
inline constexpr Run kRunOf = [] {
  if constexpr (flat::kIsCompiled)
    return run<Rank, State, Result>;
  else
    return nullptr;
}();

}  // namespace tarn::detail::interior
