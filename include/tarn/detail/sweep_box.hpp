// What the runtime gives a stencil's kernel: one sweep over one box.
#pragma once

#include <array>
#include <cstddef>
#include <tuple>
#include <utility>

#include "tarn/detail/kernel.hpp"

namespace tarn::detail {

// Where one array's rows lie.
struct SweptRows {
  std::byte* values = nullptr;
  // For each axis but the last, what an index along it adds to an element's place. Indexed from the
  // first row of the box being swept.
  std::array<const Index*, kMaxRank - 1> places{};
};

// Memory that is wanted after the sweep. Asked for a little with each row, it delays nothing.
struct Upcoming {
  static constexpr Index kPieceBytes = 128;

  const std::byte* const* next = nullptr;
  const std::byte* const* end = nullptr;
  Index pieces_per_row = 0;

  void ask_with(Index rows) {
    for (Index left = rows * pieces_per_row; left > 0 && next != end; --left, ++next) {
      __builtin_prefetch(*next, 0, 2);
      __builtin_prefetch(*next + kPieceBytes / 2, 0, 2);
    }
  }
};

struct SweepBox {
  const void* state = nullptr;
  const SweptRows* inputs = nullptr;
  const SweptRows* outputs = nullptr;  // They differ only in their values.
  Index first = 0;                     // The place along the last axis, in each of those.
  Point4 count{};
  // For each axis, the arrays' indices from the box's corner on. They wrap where it overhangs.
  std::array<const Index*, kMaxRank> indices{};
  Upcoming upcoming;
  // Asks for the RegisterSweeper. A kernel that has none clears this, even given no elements. So
  // does one that has swept the box with it, but slowly.
  bool in_registers = false;
  bool has_any_nan = false;  // The kernel sets this if a NaN that it gave may not be the standard.
  Point4 reach{};            // The kernel sets these to the largest offsets that the body used.
};

[[noreturn, gnu::cold]] void refuse_reach();

template <class Result, std::size_t... I, class... T>
void store_results(const Result& result, std::index_sequence<I...> /*outputs*/, T&... out) {
  constexpr bool kIsTuple = requires { std::tuple_size<Result>::value; };
  using Results = std::conditional_t<kIsTuple, Result, std::tuple<Result>>;
  static_assert(std::tuple_size_v<Results> == sizeof...(T),
                "a stencil's body returns a value for each swept array, in a std::tuple if there "
                "are several");
  if constexpr (kIsTuple) {
    ((out = static_cast<T>(std::get<I>(result))), ...);
  } else {
    ((out = static_cast<T>(result)), ...);
  }
}

}  // namespace tarn::detail
