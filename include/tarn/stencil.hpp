// The stencil form: sweeps whose bodies vectorise, with automatic halos and tiling in time.
#pragma once

#include <algorithm>
#include <concepts>
#include <cstdint>
#include <utility>
#include <vector>

#include "tarn/array.hpp"
#include "tarn/detail/kernel.hpp"
#include "tarn/detail/vectors.hpp"

namespace tarn {

// What lies beyond the ends of an axis.
enum class Edge : std::uint8_t {
  wrap,     // The other end.
  clamp,    // The last element, repeated.
  reflect,  // The elements before the last, mirrored: index -1 is index 1.
  fixed,    // Nothing. Elements within the radius of the end keep their values.
};

inline constexpr Index kLargestRadius = 64;

template <int Rank>
struct Stencil {
  // The same radius along every axis.
  Stencil(Index radius, const std::array<Edge, Rank>& edges, Index sweeps = 1)
      : edges(edges), sweeps(sweeps) {
    this->radius.fill(radius);
  }
  Stencil(const Point<Rank>& radius, const std::array<Edge, Rank>& edges,
          Index sweeps = 1) requires(Rank > 1)
      : radius(radius), edges(edges), sweeps(sweeps) {}

  Point<Rank> radius{};
  std::array<Edge, Rank> edges;
  Index sweeps;
};

namespace detail {

// Where one array's rows lie, for the row being swept.
struct SweepInput {
  const std::byte* values = nullptr;
  // For each axis but the last, what an offset along it adds to an element's place. Indexed by that
  // offset.
  std::array<const Index*, kMaxRank - 1> places{};
};

struct SweepRow {
  const void* state = nullptr;
  const SweepInput* inputs = nullptr;
  std::byte* out = nullptr;
  Index first = 0;  // Places along the last axis, in `out` and in each input.
  Index count = 0;
  Point4 reach{};  // The kernel raises these to the largest offsets that the body used.
};

struct AnyStencil {
  std::vector<Slot> arrays;  // The first is swept.
  Point4 radius{};
  std::array<Edge, kMaxRank> edges{};
  Index sweeps = 1;
};

void run_stencil(SourceLine source, const Kernel& kernel, const AnyStencil& stencil,
                 std::vector<std::byte> packed);

}  // namespace detail

// An array around the element being computed: `u(0, -1)` is its neighbour before it on the last
// axis.
template <class T, int Rank>
class Neighbourhood {
 public:
  Neighbourhood(const detail::SweepInput& input, Index place, detail::Point4& reach)
      : input_(input), place_(place), reach_(reach) {}

  template <std::integral... Offsets>
  requires(sizeof...(Offsets) == Rank) T operator()(Offsets... offsets) const {
    const detail::Point4 offset = detail::widen<Rank>({offsets...}, 0);
    Index place = place_;
#pragma GCC unroll 4
    for (int a = kMaxRank - Rank; a < kMaxRank; ++a) {
      const Index distance = offset[a] < 0 ? -offset[a] : offset[a];
      reach_[a] = distance > reach_[a] ? distance : reach_[a];
      // The loop fails once the reach is known. Until then, it must not crash.
      const Index safe = distance > kLargestRadius ? 0 : offset[a];
      place += a == kMaxRank - 1 ? safe : input_.places[a][safe];
    }
    return reinterpret_cast<const T*>(input_.values)[place];
  }

 private:
  const detail::SweepInput& input_;
  Index place_;
  detail::Point4& reach_;
};

namespace detail {

template <int Rank, class Body, class T, class... Inputs>
struct Sweep {
  Body body;

  static Sweep unpacked(const std::byte*& in) { return {unpack<Body>(in)}; }

  template <int Bytes>
  static void run(SweepRow& row) {
    run_over<Bytes / static_cast<Index>(sizeof(T))>(row, std::index_sequence_for<Inputs...>{});
  }

  // The first and last vectors may overlap their neighbours, so that the rest are aligned and none
  // is partial.
  template <Index kWidth, std::size_t... I>
  static void run_over(SweepRow& row, std::index_sequence<I...> /*inputs*/) {
    const Body body = static_cast<const Sweep*>(row.state)->body;
    const std::array inputs{row.inputs[0], row.inputs[I + 1]...};

    T* const __restrict out = reinterpret_cast<T*>(row.out);
    Point4 reach{};
    const auto compute = [&](Index place) {
      Point4 used{};  // Constant, for constant offsets.
      out[place] = static_cast<T>(body(Neighbourhood<T, Rank>(inputs[0], place, used),
                                       Neighbourhood<Inputs, Rank>(inputs[I + 1], place, used)...));
#pragma GCC unroll 4
      for (int a = 0; a < kMaxRank; ++a) reach[a] = used[a] > reach[a] ? used[a] : reach[a];
    };
    const Index last = row.first + row.count - kWidth;
    if (last < row.first) {
#pragma GCC unroll 1
      for (Index place = row.first; place < last + kWidth; ++place) compute(place);
    } else {
      const Index aligned = (row.first + kWidth - 1) & -kWidth;
      const Index whole = (row.first + row.count - aligned) & -kWidth;
      const std::array<std::pair<Index, Index>, 3> runs{
          {{row.first, aligned != row.first ? kWidth : 0},
           {aligned, whole},
           {last, aligned + whole != last + kWidth ? kWidth : 0}}};
#pragma GCC unroll 1
      for (const auto& [first, count] : runs) {
        const Index end = first + (count & -kWidth);
#ifndef __clang__
#pragma GCC ivdep
#endif
        for (Index place = first; place < end; ++place) compute(place);
      }
    }
    for (int a = kMaxRank - Rank; a < kMaxRank; ++a)
      row.reach[a] = std::max(row.reach[a], reach[a]);
  }

  static constexpr Kernel kKernel{.load = load<Sweep>,
                                  .unload = unload<Sweep>,
                                  .sweep = Versions<Sweep, SweepRow&>::kAll.data()};
};

// A stencil, and the line that runs it.
template <int Rank>
struct StencilAt {
  // NOLINTNEXTLINE(google-explicit-constructor): the conversion is what notes the line.
  StencilAt(const Stencil<Rank>& stencil, const char* file = __builtin_FILE(),
            int line = __builtin_LINE())
      : stencil(stencil), source{file, line} {}

  Stencil<Rank> stencil;
  SourceLine source;
};

}  // namespace detail

// Replaces every element of `array` with `body(u, inputs...)`, `sweeps` times, as one loop. `u` is
// the array's Neighbourhood after the sweep before, and each of `inputs` likewise gives another
// array of the same extents. The body is arithmetic on those and on what it captures: it can't use
// arrays directly. No array may have the cyclic distribution.
template <class T, int Rank, class Body, class... Inputs>
void stencil(const Array<T, Rank>& array,
             const std::type_identity_t<detail::StencilAt<Rank>>& shape, Body body,
             const Array<Inputs, Rank>&... inputs) {
  detail::check_captures<Body>();
  detail::AnyStencil erased{{array.slot(), inputs.slot()...},
                            detail::widen<Rank>(shape.stencil.radius, 0),
                            {},
                            shape.stencil.sweeps};
  std::copy(shape.stencil.edges.begin(), shape.stencil.edges.end(), erased.edges.end() - Rank);
  detail::run_stencil(shape.source, detail::Sweep<Rank, Body, T, Inputs...>::kKernel, erased,
                      detail::packed(body));
}

}  // namespace tarn
