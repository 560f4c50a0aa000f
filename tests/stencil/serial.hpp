// What the manual says that a stencil does, one element at a time.
#pragma once

#include <cstring>

#include "scenario.hpp"

namespace tarn::scenario {

inline Index beyond(Index index, Index extent, Edge edge) {
  while (index < 0 || index >= extent) {
    if (edge == Edge::wrap) {
      index += index < 0 ? extent : -extent;
    } else if (edge == Edge::reflect && extent > 1) {
      index = index < 0 ? -index : 2 * (extent - 1) - index;
    } else {
      index = index < 0 ? 0 : extent - 1;
    }
  }
  return index;
}

template <class T, int Rank>
struct Around {
  const std::vector<T>& values;
  const Point<Rank>& extents;
  const Stencil<Rank>& shape;
  const Point<Rank>& at;

  template <class... Offsets>
  T operator()(Offsets... offsets) const {
    const Point<Rank> offset{offsets...};
    Index position = 0;
    for (int a = 0; a < Rank; ++a)
      position = position * extents[a] + beyond(at[a] + offset[a], extents[a], shape.edges[a]);
    return values[position];
  }
  Point<Rank> index() const { return at; }
};

template <class T, int Rank, class Body, class... Inputs>
void sweep_serially(std::vector<T>& values, const Point<Rank>& extents, const Stencil<Rank>& shape,
                    const Body& body, const std::vector<Inputs>&... inputs) {
  for (Index sweep = 0; sweep < shape.sweeps; ++sweep) {
    const std::vector<T> before = values;
    Point<Rank> index{};
    for (T& value : values) {
      bool moves = true;
      for (int a = 0; a < Rank; ++a)
        moves &= shape.edges[a] != Edge::fixed ||
                 (index[a] >= shape.radius[a] && index[a] < extents[a] - shape.radius[a]);
      if (moves)
        value = static_cast<T>(body(Around<T, Rank>{before, extents, shape, index},
                                    Around<Inputs, Rank>{inputs, extents, shape, index}...));
      for (int a = Rank - 1; a >= 0 && ++index[a] == extents[a]; --a) index[a] = 0;
    }
  }
}

template <class T>
std::vector<T> noise(Index count, std::uint64_t seed) {
  std::vector<T> values(count);
  for (Index k = 0; k < count; ++k) {
    const std::uint64_t bits = mix(seed, k);
    values[k] = std::is_integral_v<T> ? static_cast<T>(bits) : static_cast<T>(bits % 9973) / T{7};
  }
  return values;
}

template <class T>
::testing::AssertionResult same_bits(const std::vector<T>& got, const std::vector<T>& expected) {
  if (got.size() != expected.size()) return ::testing::AssertionFailure() << "the sizes differ";
  for (std::size_t k = 0; k < got.size(); ++k)
    if (detail::to_bits(got[k]) != detail::to_bits(expected[k]))
      return ::testing::AssertionFailure()
             << "element " << k << " is " << +got[k] << ", not " << +expected[k];
  return ::testing::AssertionSuccess();
}

// An array of noise, and a copy of its values.
template <class T, int Rank>
struct Twin {
  Twin(const std::string& name, const Domain<Rank>& domain, std::uint64_t seed = 1)
      : array(fresh<T>(name, domain)), values(noise<T>(domain.size(), seed)) {
    array.put(values);
  }

  template <class Body, class... Inputs>
  void sweep(const Stencil<Rank>& shape, const Body& body, const Twin<Inputs, Rank>&... inputs) {
    stencil(array, shape, body, inputs.array...);
    sweep_serially<T, Rank>(values, array.domain().extents(), shape, body, inputs.values...);
  }
  ::testing::AssertionResult agrees() const { return same_bits(array.get(), values); }

  Array<T, Rank> array;
  std::vector<T> values;
};

}  // namespace tarn::scenario
