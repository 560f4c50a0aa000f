// Arrays whose types and ranks are chosen at run time, used through the library's typed interface.
#pragma once

#include "model.hpp"

namespace tarn::scenario {

template <class Function>
decltype(auto) with_rank(int rank, Function function) {
  if (rank == 1) return function(std::integral_constant<int, 1>{});
  if (rank == 2) return function(std::integral_constant<int, 2>{});
  if (rank == 3) return function(std::integral_constant<int, 3>{});
  return function(std::integral_constant<int, 4>{});
}

template <int Rank>
Domain<Rank> typed(const detail::AnyDomain& domain) {
  return Domain<Rank>(detail::narrow<Rank>(domain.extents))
      .distributed(domain.distribution, detail::narrow<Rank>(domain.block));
}

struct Handle {
  ElementType type = ElementType::float64;
  detail::AnyArray array;

  std::vector<Bits> get(const Box<kMaxRank>& box) const;
  void put(const Box<kMaxRank>& box, const std::vector<Bits>& values) const;
};
using Handles = std::array<Handle, kArrays>;

class ClusterMemory : public Memory {
 public:
  explicit ClusterMemory(const Handles& handles) : handles_(handles) {}

  Bits read(int array, const Point4& index) override;
  void assign(int array, const Point4& index, Bits value) override;
  void add(int array, const Point4& index, Bits increment) override;
  std::uint64_t call(int array, const Point4& index, const Script& rest) override;

 private:
  const Handles& handles_;
};

}  // namespace tarn::scenario
