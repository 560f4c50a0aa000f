// Index sets, and how they are spread over the cluster.
#pragma once

#include <algorithm>
#include <concepts>
#include <cstdint>

#include "tarn/error.hpp"
#include "tarn/types.hpp"

namespace tarn {
namespace detail {

// The runtime sees every rank as rank 4, with leading axes of extent 1.
using Point4 = Point<kMaxRank>;

template <int Rank>
constexpr Point4 widen(const Point<Rank>& point, Index fill) {
  Point4 wide{fill, fill, fill, fill};
  for (int axis = 0; axis < Rank; ++axis) wide[kMaxRank - Rank + axis] = point[axis];
  return wide;
}

template <int Rank>
constexpr Point<Rank> narrow(const Point4& wide) {
  Point<Rank> point{};
  for (int axis = 0; axis < Rank; ++axis) point[axis] = wide[kMaxRank - Rank + axis];
  return point;
}

struct AnyDomain {
  int rank = 1;
  Distribution distribution = Distribution::block;
  Point4 extents{};
  Point4 block{};  // Zeros where the runtime is to choose.
};

int owner_of(const AnyDomain& domain, const Point4& index);

[[noreturn, gnu::cold, gnu::noinline]] inline void refuse_axis(int axis, int rank) {
  throw Error("there is no axis " + std::to_string(axis) + " in a domain of rank " +
              std::to_string(rank) + ". Axes are counted from 0");
}

}  // namespace detail

// The indices from 0 up to each extent. Arrays over equal domains are laid out alike, and a loop
// over a domain starts each iteration on the node that owns that index.
template <int Rank>
class Domain {
  static_assert(Rank >= 1 && Rank <= kMaxRank, "a domain has from 1 to 4 axes");

 public:
  Domain() = default;
  template <std::integral... Extents>
  requires(sizeof...(Extents) == Rank) constexpr explicit Domain(Extents... extents)
      : extents_{static_cast<Index>(extents)...} {}
  constexpr explicit Domain(const Point<Rank>& extents) : extents_(extents) {}

  // The same indices, spread another way. A block is the unit of storage and replication, and holds
  // at most 2^21 elements. By default it holds up to 2^17, and is near a cube. Sides that are 0
  // are chosen to suit the others.
  constexpr Domain distributed(Distribution distribution, const Point<Rank>& block = {}) const {
    Domain other = *this;
    other.distribution_ = distribution;
    other.block_ = block;
    return other;
  }

  // The same indices, for an array that extend() can add to. Each index of the first axis has
  // blocks of its own, so it suits one that stands for thousands of elements or more.
  constexpr Domain growing() const { return distributed(Distribution::block, {1}); }

  constexpr const Point<Rank>& extents() const { return extents_; }
  constexpr Index extent(int axis) const {
    if (axis < 0 || axis >= Rank) detail::refuse_axis(axis, Rank);
    return extents_[axis];
  }
  constexpr Distribution distribution() const { return distribution_; }
  constexpr Index size() const {
    Index size = 1;
    for (const Index extent : extents_) size *= extent;
    return size;
  }

  // The number of the node that owns an index now. Not for use in a body.
  template <std::integral... Indices>
  requires(sizeof...(Indices) == Rank) int owner(Indices... index) const {
    return detail::owner_of(erased(), detail::widen<Rank>({static_cast<Index>(index)...}, 0));
  }

  constexpr detail::AnyDomain erased() const {
    const bool chosen = block_ != Point<Rank>{};
    return {Rank, distribution_, detail::widen<Rank>(extents_, 1),
            detail::widen<Rank>(block_, chosen ? 1 : 0)};
  }

  bool operator==(const Domain&) const = default;

 private:
  Point<Rank> extents_{};
  Point<Rank> block_{};
  Distribution distribution_ = Distribution::block;
};

template <std::integral... Extents>
Domain(Extents...) -> Domain<sizeof...(Extents)>;

// The indices from `first` up to `first + extents`.
template <int Rank>
struct Box {
  Point<Rank> first{};
  Point<Rank> extents{};
};

}  // namespace tarn
