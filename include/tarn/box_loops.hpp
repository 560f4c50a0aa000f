// Loops over a part of a domain.
#pragma once

#include <optional>

#include "tarn/loops.hpp"

namespace tarn {
namespace detail {

// A box, and the line of the loop that runs over it.
template <int Rank>
struct LoopOverBox {
  // NOLINTNEXTLINE(google-explicit-constructor): the conversion is what notes the line.
  LoopOverBox(const Box<Rank>& box, const char* file = __builtin_FILE(),
              int line = __builtin_LINE())
      : box(box), source{file, line} {}

  Box<Rank> box;
  SourceLine source;
};

// That of an open array, if the box is not a tiny part of one. Throws for a box that is not valid.
std::optional<AnyDomain> domain_around(SourceLine source, int rank, const Box<kMaxRank>& box);
// A loop over the box's extents, whose failures name the box's own indices.
void run_shifted(SourceLine source, const Kernel& kernel, int rank, const Box<kMaxRank>& box,
                 std::vector<std::byte> packed);

template <int Rank, class BoundBody>
struct Shifted {
  Point<Rank> first;
  BoundBody body;

  static Shifted unpacked(const std::byte*& in) {
    return {unpack<Point<Rank>>(in), BoundBody::unpacked(in)};
  }
  [[TARN_FLATTENED]] void operator()(Point<Rank> index) const {
    for (int a = 0; a < Rank; ++a) index[a] += first[a];
    body(index);
  }

  static constexpr Kernel kKernel{.load = load<Shifted>,
                                  .unload = unload<Shifted>,
                                  .run_row = run_row<Rank, Shifted, void>,
                                  .is_read_only = true};
};

// Only a loop over an array's own domain writes it in place, so that is worth some idle iterations.
template <int Rank, std::size_t... kAxes, class Body, class... Arguments>
void forall(const LoopOverBox<Rank>& loop, std::index_sequence<kAxes...> /*axes*/, const Body& body,
            const Arguments&... arguments) {
  check_captures<Body>();
  const Box<Rank> box = loop.box;
  const Box<kMaxRank> wide{widen<Rank>(box.first, 0), widen<Rank>(box.extents, 1)};
  if (const std::optional<AnyDomain> around = domain_around(loop.source, Rank, wide)) {
    const auto within = [box, body](decltype(Index{kAxes})... index, const Arguments&... given) {
      if (((index >= box.first[kAxes] && index - box.first[kAxes] < box.extents[kAxes]) && ...))
        value_of(body, index..., given...);
    };
    const auto domain = Domain<Rank>(narrow<Rank>(around->extents))
                            .distributed(around->distribution, narrow<Rank>(around->block));
    return forall(LoopOver<Rank>(domain, loop.source.file, loop.source.line), within, arguments...);
  }
  const LentArguments<Arguments...> lent(arguments...);
  run_shifted(loop.source, Shifted<Rank, Bound<Rank, Body, Arguments...>>::kKernel, Rank, wide,
              packed(box.first, body, arguments...));
}

}  // namespace detail

// A forall over just the indices of a box, such as a domain's interior or one of its days.
template <class... Rest>
void forall(const detail::LoopOverBox<1>& box, const Rest&... rest) {
  detail::forall(box, std::make_index_sequence<1>{}, rest...);
}
template <class... Rest>
void forall(const detail::LoopOverBox<2>& box, const Rest&... rest) {
  detail::forall(box, std::make_index_sequence<2>{}, rest...);
}
template <class... Rest>
void forall(const detail::LoopOverBox<3>& box, const Rest&... rest) {
  detail::forall(box, std::make_index_sequence<3>{}, rest...);
}
template <class... Rest>
void forall(const detail::LoopOverBox<4>& box, const Rest&... rest) {
  detail::forall(box, std::make_index_sequence<4>{}, rest...);
}

}  // namespace tarn
