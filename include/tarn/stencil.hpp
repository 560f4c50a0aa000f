// The stencil form: sweeps whose bodies vectorise, with automatic halos and tiling in time.
#pragma once

#include <algorithm>
#include <concepts>
#include <cstdint>
#include <string>
#include <tuple>
#include <utility>
#include <vector>

#include "tarn/array.hpp"
#include "tarn/detail/kernel.hpp"
#include "tarn/detail/register_sweeper.hpp"
#include "tarn/detail/sweep_box.hpp"
#include "tarn/detail/unchanged.hpp"
#include "tarn/detail/vectors.hpp"
#include "tarn/error.hpp"

namespace tarn {

// What lies beyond the ends of an axis.
enum class Edge : std::uint8_t {
  wrap,     // The other end.
  clamp,    // The last element, repeated.
  reflect,  // The elements before the last, mirrored: index -1 is index 1.
  fixed,    // Nothing. Elements within the radius of the end keep their values.
};

inline constexpr Index kLargestRadius = 64;

namespace detail {

// A list with one value for each axis. A std::array would fill a short list with zeros. An empty
// one leaves them to be set later.
template <class T, int Rank>
struct PerAxis {
  static constexpr T kUnset = static_cast<T>(-1);

  PerAxis() { values.fill(kUnset); }
  // NOLINTBEGIN(google-explicit-constructor)
  template <std::convertible_to<T>... Values>
  PerAxis(Values... given) : PerAxis(std::array<T, sizeof...(Values)>{static_cast<T>(given)...}) {}
  template <std::size_t Count>
  PerAxis(const T (&given)[Count]) : PerAxis(std::to_array(given)) {}
  template <std::size_t Count>
  PerAxis(const std::array<T, Count>& given) {
    static_assert(Count == Rank, "a stencil's list of edges or radii needs one for each axis");
    std::ranges::copy(given, values.begin());
  }
  // NOLINTEND(google-explicit-constructor)

  std::array<T, Rank> values{};
};

}  // namespace detail

template <int Rank>
struct Stencil {
  // The same radius along every axis.
  Stencil(Index radius, const detail::PerAxis<Edge, Rank>& edges, Index sweeps = 1)
      : edges(edges.values), sweeps(sweeps) {
    this->radius.fill(radius);
  }
  Stencil(const detail::PerAxis<Index, Rank>& radius, const detail::PerAxis<Edge, Rank>& edges,
          Index sweeps = 1) requires(Rank > 1)
      : radius(radius.values), edges(edges.values), sweeps(sweeps) {}

  Point<Rank> radius{};
  std::array<Edge, Rank> edges;
  Index sweeps;
};

namespace detail {

struct AnyStencil {
  std::vector<Slot> arrays;
  std::size_t swept = 1;  // How many of them, from the first. The rest are only read.
  Point4 radius{};
  std::array<Edge, kMaxRank> edges{};
  Index sweeps = 1;
};

// The same sweep as an ordinary loop over the elements, which is slow, but can be serial.
const void* load_element_sweep(const std::byte* packed);
void unload_element_sweep(const void* state);
void sweep_elements(const void* state, const Row& row);

void run_stencil(SourceLine source, const Kernel& by_tiles, const Kernel& by_elements,
                 const AnyStencil& stencil, const std::vector<std::byte>& packed);

}  // namespace detail

// An array around the element being computed: `u(0, -1)` is its neighbour before it on the last
// axis.
template <class T, int Rank>
class Neighbourhood {
 public:
  Neighbourhood(const detail::SweepBox& box, const detail::SweptRows& input,
                const detail::Point4& at, detail::Point4& reach,
                detail::Gathered<T, Rank> gathered = {})
      : box_(box), input_(input), at_(at), reach_(reach), gathered_(gathered) {}

  template <std::integral... Offsets>
  requires(sizeof...(Offsets) == Rank) T operator()(Offsets... offsets) const {
    if constexpr (Rank == 2 || Rank == 3) {
      if (gathered_.lanes != 0) return gathered_.at(static_cast<Index>(offsets)...);
    }
    return at(std::make_integer_sequence<int, Rank>{}, static_cast<Index>(offsets)...);
  }

  // Of the element being computed: `const auto [y, x] = u.index()`.
  Point<Rank> index() const { return index(std::make_integer_sequence<int, Rank>{}); }

 private:
  static constexpr int kLast = kMaxRank - 1;

  // There are no loops here, so that the compiler sees early which offsets are constant.
  template <int... Axis>
  T at(std::integer_sequence<int, Axis...> /*axes*/, auto... offsets) const {
    const T* const row = reinterpret_cast<const T*>(input_.values) +
                         (row_place<kMaxRank - Rank + Axis>(offsets) + ...);
    return row[at_[kLast] + noted<kLast>(((Axis == Rank - 1 ? offsets : 0) + ...))];
  }

  template <int... Axis>
  Point<Rank> index(std::integer_sequence<int, Axis...> /*axes*/) const {
    constexpr int kFirst = kMaxRank - Rank;
    return {
        box_.indices[kFirst + Axis][at_[kFirst + Axis] - (Axis == Rank - 1 ? box_.first : 0)]...};
  }

  template <int kAxis>
  Index row_place(Index offset) const {
    if constexpr (kAxis == kLast) {
      return 0;
    } else {
      return input_.places[kAxis][at_[kAxis] + noted<kAxis>(offset)];
    }
  }

  // The loop fails once too long a reach is known. There is room to read that far meanwhile.
  template <int kAxis>
  Index noted(Index offset) const {
    if (offset < -kLargestRadius || offset > kLargestRadius) [[unlikely]]
      detail::refuse_reach();
    const Index distance = offset < 0 ? -offset : offset;
    reach_[kAxis] = distance > reach_[kAxis] ? distance : reach_[kAxis];
    return offset;
  }

  const detail::SweepBox& box_;
  const detail::SweptRows& input_;
  const detail::Point4& at_;
  detail::Point4& reach_;
  detail::Gathered<T, Rank> gathered_;
};

namespace detail {

// `Read` are the types of all the arrays, the swept ones first.
template <int Rank, class Body, class... Read>
class Sweeper {
 public:
  Sweeper(const Body& body, const SweepBox& box)
      : body_(body), box_(box), places_(box.outputs->places) {
    copy_padding(body_, &body);
    std::copy_n(box.inputs, inputs_.size(), inputs_.begin());
  }

  const Body& body() const { return body_; }

  // Returns how far the body reached.
  template <Index kWidth, class... T>
  Point4 run(Upcoming& upcoming, T*... out) {
    for (Index i = 0; i < (Rank > 3 ? box_.count[0] : 1); ++i)
      for (Index j = 0; j < (Rank > 2 ? box_.count[1] : 1); ++j)
        for (Index k = 0; k < (Rank > 1 ? box_.count[2] : 1); ++k) {
          upcoming.ask_with(1);
          sweep_row<kWidth>(i, j, k, out + places_[0][i] + places_[1][j] + places_[2][k]...);
        }
    note_constants(std::make_integer_sequence<Index, kLargestRadius + 1>{});
    return reach_;
  }

 private:
  // The first and last vectors may overlap their neighbours, so that the rest are aligned and none
  // is partial.
  template <Index kWidth, class... T>
  void sweep_row(Index i, Index j, Index k, T*... out) {
    const auto update = [&](Index x) {
      store_results(result_at({i, j, k, x}, kRead), std::index_sequence_for<T...>{}, out[x]...);
    };
    const auto sweep = [&](Index first, Index count) {
#pragma GCC unroll 1
      for (Index x = 0; x < count; ++x) update(first + x);
    };
    const Index end = box_.first + box_.count[3];
    if (box_.count[3] < kWidth) [[unlikely]] {
      for (Index x = box_.first; x < end; ++x) update(x);
      return;
    }
    const Index aligned = (box_.first + kWidth - 1) & -kWidth;
    if (aligned != box_.first) sweep(box_.first, kWidth);
    sweep(aligned, (end - aligned) & -kWidth);
    if ((end & (kWidth - 1)) != 0) sweep(end - kWidth, kWidth);
  }

  template <std::size_t... I>
  auto result_at(const Point4& at, std::index_sequence<I...> /*inputs*/) {
    Point4 used{};
    const auto result = body()(Neighbourhood<Read, Rank>(box_, inputs_[I], at, used)...);
    note<0>(used[0]);
    note<1>(used[1]);
    note<2>(used[2]);
    note<3>(used[3]);
    return result;
  }

  // The compiler would take the maximum even of a constant within the loop. It may also copy this
  // into each of a body's branches, so one constant must not overwrite another.
  template <int kAxis>
  void note(Index distance) {
    if (__builtin_constant_p(distance) && distance <= kLargestRadius) {
      reached_[distance][kAxis] = true;
    } else {
      reach_[kAxis] = distance > reach_[kAxis] ? distance : reach_[kAxis];
    }
  }

  // Without a loop, so that the compiler keeps only the flags that the body can set.
  template <Index... Distance>
  void note_constants(std::integer_sequence<Index, Distance...> /*distances*/) {
    const auto largest = [&]<int kAxis>() {
      Index found = 0;
      ((found = reached_[Distance][kAxis] ? Distance : found), ...);
      return std::max(found, reach_[kAxis]);
    };
    reach_ = {largest.template operator()<0>(), largest.template operator()<1>(),
              largest.template operator()<2>(), largest.template operator()<3>()};
  }

  static constexpr std::index_sequence_for<Read...> kRead{};
  Body body_;
  const SweepBox box_;
  const std::array<const Index*, kMaxRank - 1> places_;
  std::array<SweptRows, sizeof...(Read)> inputs_;
  Point4 reach_{};
  bool reached_[kLargestRadius + 1][kMaxRank]{};
};

template <int Rank, class Body, class Swept, class... Inputs>
struct Sweep;

template <int Rank, class Body, class... T, class... Inputs>
struct Sweep<Rank, Body, std::tuple<T...>, Inputs...> {
  Body body;

  static Sweep unpacked(const std::byte*& in) { return {unpack<Body>(in)}; }

  template <int Bytes>
  static void run(SweepBox& box) {
    if constexpr (kSweepsInRegisters && Bytes >= 32 && (Rank == 2 || Rank == 3) &&
                  sizeof...(T) == 1 && sizeof...(Inputs) == 0 && ((sizeof(T) >= 4) && ...)) {
      if (box.in_registers) return sweep_in_registers<Bytes>(box);
    }
    box.in_registers = false;
    run<Bytes>(box, std::index_sequence_for<T...>{});
  }
  template <int Bytes, std::size_t... I>
  static void run(SweepBox& box, std::index_sequence<I...> /*outputs*/) {
    sweep<Bytes>(box, reinterpret_cast<T*>(box.outputs[I].values)...);
  }

  // A sweep reads no element that it writes.
  template <int Bytes>
  [[TARN_INLINES_ALL]] static void sweep(SweepBox& box, T* __restrict... out) {
    constexpr auto kWidth = static_cast<Index>(Bytes / std::min({sizeof(T)...}));
    const Body& shared = static_cast<const Sweep*>(box.state)->body;
    Sweeper<Rank, Body, T..., Inputs...> sweeper(shared, box);
    Upcoming upcoming = box.upcoming;
    box.reach = sweeper.template run<kWidth>(upcoming, out...);
    box.upcoming = upcoming;
    expect_unchanged(sweeper.body(), &shared);
  }

  template <int Bytes>
  [[TARN_INLINES_ALL]] static void sweep_in_registers(SweepBox& box) {
    const Body& shared = static_cast<const Sweep*>(box.state)->body;
    RegisterSweeper<Bytes, Rank, Body, T...> sweeper(shared, box);
    box.in_registers = sweeper.run(box.upcoming);
    box.has_any_nan = sweeper.leaves_any_nan();
    expect_unchanged(sweeper.body(), &shared);
  }

  // The plugin examines this copy of the body, and then removes it.
  [[TARN_INLINES_ALL]] static bool is_pure(const SweepBox* box) {
    if constexpr (flat::kIsCompiled) {
      if (tarn_flat_never()) examine(*box, std::index_sequence_for<T...>{});
    }
    return flat::kIsCompiled && tarn_flat_is_pure();
  }
  template <std::size_t... I>
  static void examine(const SweepBox& box, std::index_sequence<I...> outputs) {
    Point4 reach{};
    auto input = [next = box.inputs]() mutable -> auto& { return *next++; };
    const std::tuple around{Neighbourhood<T, Rank>(box, input(), box.count, reach)...,
                            Neighbourhood<Inputs, Rank>(box, input(), box.count, reach)...};
    const auto call = [&](const auto&... each) {
      return static_cast<const Sweep*>(box.state)->body(
          std::remove_cvref_t<decltype(each)>(each)...);
    };
    store_results(std::apply(call, around), outputs, *static_cast<T*>(tarn_flat_place(I))...);
  }

  static constexpr Kernel kKernel{.load = load<Sweep>,
                                  .unload = unload<Sweep>,
                                  .sweep = Versions<Sweep, SweepBox&>::kAll.data(),
                                  .has_pure_sweep = is_pure};
  static constexpr Kernel kByElements{
      .load = load_element_sweep, .unload = unload_element_sweep, .run_row = sweep_elements};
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

// Replaces every element of all of `arrays` with the tuple `body(u..., inputs...)`, `sweeps` times,
// as one loop. Each `u` is an array's Neighbourhood after the sweep before, and each of `inputs`
// likewise gives another array of the same extents. The body is arithmetic on those and on what it
// captures: it can't use arrays directly. No array may have the cyclic distribution. It is much
// slower unless the swept ones have one layout.
template <class... T, int Rank, class Body, class... Inputs>
void stencil(const std::tuple<Array<T, Rank>...>& arrays,
             const std::type_identity_t<detail::StencilAt<Rank>>& shape, Body body,
             const Array<Inputs, Rank>&... inputs) {
  detail::check_captures<Body>();
  const auto slots = [&](const auto&... swept) {
    return std::vector<detail::Slot>{swept.slot()..., inputs.slot()...};
  };
  detail::AnyStencil erased{std::apply(slots, arrays),
                            sizeof...(T),
                            detail::widen<Rank>(shape.stencil.radius, 0),
                            {},
                            shape.stencil.sweeps};
  for (int a = 0; a < Rank; ++a) {
    if (shape.stencil.edges[a] != detail::PerAxis<Edge, Rank>::kUnset) {
      erased.edges[kMaxRank - Rank + a] = shape.stencil.edges[a];
    } else if (shape.stencil.radius[a] > 0) {
      throw Error("the stencil has no edge for axis " + std::to_string(a) +
                  ". Nothing was written; give it one for each axis");
    }
  }
  using Sweep = detail::Sweep<Rank, Body, std::tuple<T...>, Inputs...>;
  detail::run_stencil(shape.source, Sweep::kKernel, Sweep::kByElements, erased,
                      detail::packed(body));
}

// The same for one array, whose body returns a number.
template <class T, int Rank, class Body, class... Inputs>
void stencil(const Array<T, Rank>& array,
             const std::type_identity_t<detail::StencilAt<Rank>>& shape, Body body,
             const Array<Inputs, Rank>&... inputs) {
  stencil(std::tuple(array), shape, std::move(body), inputs...);
}

}  // namespace tarn
