// Loops whose bodies work on whole columns, rows, series or tiles, in plain memory.
#pragma once

#include <span>
#include <tuple>

#include "tarn/detail/portions.hpp"

namespace tarn {

// A box of an array, whose values are in row-major order. Its indices count from its own corner,
// and are not checked.
template <class T, int Rank>
class Tile : public std::span<T> {
 public:
  Tile(const Box<Rank>& box, std::span<T> values) : std::span<T>(values), box_(box) {}

  // Where it lies in the array.
  const Box<Rank>& box() const { return box_; }
  Index first(int axis) const { return box_.first.at(axis); }
  Index extent(int axis) const { return box_.extents.at(axis); }

  template <std::integral... Indices>
  requires(sizeof...(Indices) == Rank) T& operator()(Indices... index) const {
    Index place = 0;
    int axis = 0;
    ((place = place * box_.extents[axis++] + static_cast<Index>(index)), ...);
    return this->data()[place];
  }

 private:
  Box<Rank> box_;
};

namespace detail {

// An array, and what a loop does with it. `Item` is const unless it is written.
template <class Item, int kArrayRank>
struct Declared {
  static constexpr int kRank = kArrayRank;
  using Line = std::span<Item>;
  using Tile = tarn::Tile<Item, kRank>;

  static Line line_of(const Portion& portion) { return portion.as<Item>(); }
  static Tile tile_of(const Portion& portion) {
    return {{narrow<kRank>(portion.first), narrow<kRank>(portion.extents)}, line_of(portion)};
  }

  Operand operand;
};

template <class T>
inline constexpr bool kIsDeclared = false;
template <class Item, int Rank>
inline constexpr bool kIsDeclared<Declared<Item, Rank>> = true;

struct AlongAxis {
  // The same among the runtime's four axes. Throws if an array of that rank lacks it.
  int among_four(int rank) const {
    if (axis < 0 || axis >= rank) refuse_axis(axis, rank);
    return kMaxRank - rank + axis;
  }

  int axis = 0;
  SourceLine source;
};

template <int Rank>
struct TileShape {
  Point<Rank> sides;
  SourceLine source;
};

// Returns `run(tuple of the declared arrays, body, arguments...)`.
template <class Run, class... Arrays, class Next, class... Rest>
void after_arrays(Run run, const std::tuple<Arrays...>& arrays, const Next& next,
                  const Rest&... rest) {
  if constexpr (kIsDeclared<Next>) {
    static_assert(sizeof...(Rest) > 0, "the body must follow the arrays");
    after_arrays(run, std::tuple_cat(arrays, std::tuple(next)), rest...);
  } else {
    static_assert(
        sizeof...(Arrays) > 0 && !requires { next.slot(); },
        "before the body, give each array as tarn::in(a), tarn::out(a) or tarn::inout(a)");
    check_captures<Next>();
    run(arrays, next, rest...);
  }
}

template <class... Arrays>
std::vector<Operand> operands_of(const std::tuple<Arrays...>& arrays) {
  return std::apply([](const auto&... each) { return std::vector<Operand>{each.operand...}; },
                    arrays);
}

template <class... Arrays, std::size_t... kAxes, std::size_t... kPlaces, class Body,
          class... Arguments>
void for_lines(const AlongAxis& axis, const std::tuple<Arrays...>& arrays,
               std::index_sequence<kAxes...> /*others*/, std::index_sequence<kPlaces...> /*places*/,
               const Body& body, const Arguments&... arguments) {
  constexpr int kRank = sizeof...(kAxes) + 1;
  constexpr int kLoopRank = std::max(kRank - 1, 1);
  static_assert(((Arrays::kRank == kRank) && ...),
                "the arrays of for_lines must have the same number of axes. Capture any other, and "
                "use its elements");
  static_assert(
      std::is_invocable_v<const Body&, decltype(Index{kAxes})..., typename Arrays::Line...,
                          const Arguments&...>,
      "the body of for_lines takes an Index for each of the other axes, a std::span for each "
      "array, and then the arguments. The span of tarn::in has const elements");
  Cutting cutting{"for_lines", axis.source, kRank, {1, 1, 1, 1}, axis.among_four(kRank)};
  cutting.sides[cutting.line_axis] = kWhole;
  const auto work = [body](const Share<kLoopRank>& share, const Arguments&... given) {
    body(share.index[kAxes]..., Arrays::line_of(share.portions[kPlaces])..., given...);
  };
  for_portions<kLoopRank, sizeof...(Arrays)>(cutting, operands_of(arrays), work, arguments...);
}

template <int Rank, class... Arrays, std::size_t... kPlaces, class Body, class... Arguments>
void for_tiles(const TileShape<Rank>& shape, const std::tuple<Arrays...>& arrays,
               std::index_sequence<kPlaces...> /*places*/, const Body& body,
               const Arguments&... arguments) {
  static_assert(((Arrays::kRank == Rank) && ...),
                "the tiles of for_tiles must have a side for each axis of each array");
  static_assert(std::is_invocable_v<const Body&, typename Arrays::Tile..., const Arguments&...>,
                "the body of for_tiles takes a tarn::Tile for each array, and then the arguments. "
                "The tile of tarn::in has const elements");
  const auto work = [body](const Share<Rank>& share, const Arguments&... given) {
    body(Arrays::tile_of(share.portions[kPlaces])..., given...);
  };
  for_portions<Rank, sizeof...(Arrays)>(
      {"for_tiles", shape.source, Rank, widen<Rank>(shape.sides, 1)}, operands_of(arrays), work,
      arguments...);
}

}  // namespace detail

// The body is given the array's values,
template <class T, int Rank>
detail::Declared<const T, Rank> in(const Array<T, Rank>& array) {
  return {detail::Operand::of(array, true, false)};
}
// or zeros, which it replaces with new ones,
template <class T, int Rank>
detail::Declared<T, Rank> out(const Array<T, Rank>& array) {
  return {detail::Operand::of(array, false, true)};
}
// or the values, which it may change.
template <class T, int Rank>
detail::Declared<T, Rank> inout(const Array<T, Rank>& array) {
  return {detail::Operand::of(array, true, true)};
}

// Axes are counted from 0.
inline detail::AlongAxis axis(int number, const char* file = __builtin_FILE(),
                              int line = __builtin_LINE()) {
  return {number, {file, line}};
}

// Such as tiles({64, tarn::kWhole}). Those at an array's far edges may be smaller.
template <int Rank>
detail::TileShape<Rank> tiles(const Index (&sides)[Rank], const char* file = __builtin_FILE(),
                              int line = __builtin_LINE()) {
  return {std::to_array(sides), {file, line}};
}

// for_lines(axis(k), arrays..., body, arguments...) runs
// `body(index..., spans..., arguments...)` for each line along that axis. The index is that of the
// other axes. Each array is given by in(), out() or inout(), and has a std::span of its line.
// Lines may differ in length, but the arrays' other extents must be equal.
//
// It is a forall over the other axes, whose body reads the lines first and assigns them last. So
// the body may use any array through a captured handle too, and finds there the values from before
// the loop. A span begins at a multiple of 64 bytes, and lasts until the body returns.
template <class... Rest>
void for_lines(const detail::AlongAxis& axis, const Rest&... rest) {
  detail::after_arrays(
      [&]<class First, class... Others>(const std::tuple<First, Others...>& arrays,
                                        const auto&... call) {
        detail::for_lines(axis, arrays, std::make_index_sequence<First::kRank - 1>{},
                          std::index_sequence_for<First, Others...>{}, call...);
      },
      std::tuple(), rest...);
}

// for_tiles(tiles({sides...}), arrays..., body, arguments...) likewise runs
// `body(tiles..., arguments...)`, with a Tile of each array. Their extents must be equal, except
// along axes whose side is kWhole. An error names the tile by its place among the tiles.
template <int Rank, class... Rest>
void for_tiles(const detail::TileShape<Rank>& shape, const Rest&... rest) {
  detail::after_arrays(
      [&]<class... Arrays>(const std::tuple<Arrays...>& arrays, const auto&... call) {
        detail::for_tiles(shape, arrays, std::index_sequence_for<Arrays...>{}, call...);
      },
      std::tuple(), rest...);
}

}  // namespace tarn
