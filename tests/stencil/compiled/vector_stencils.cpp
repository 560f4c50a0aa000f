// Bodies with constant offsets, which the compiler vectorises, on rows of every length near a
// vector's.
#include <cerrno>
#include <cmath>

#include "../serial.hpp"

namespace tarn::scenario {
namespace {

using enum Edge;

template <class T, class Input>
void sweep_rows_of_many_lengths() {
  const auto body = [](auto u, auto v) {
    return (u(0, -2) + 2 * u(1, 1) + 3 * u(-1, 0) + u(0, 2) + v(1, -1)) / 7;
  };
  for (const Index length : {1, 3, 7, 8, 9, 15, 16, 17, 31, 33, 63, 64, 65, 131, 517}) {
    const auto grid = Domain{9, length}.distributed(Distribution::block, {3, 1 + length * 2 / 3});
    Twin<T, 2> swept("swept", grid);
    const Twin<Input, 2> input("input", grid, 2);
    step([&] {
      for (const Edge edge : {wrap, clamp, reflect, fixed})
        swept.sweep({{1, 2}, {edge, edge}, 3}, body, input);
    });
    EXPECT_TRUE(swept.agrees()) << "rows of " << length;
  }
}

TEST(VectorStencils, OfDoubles) { sweep_rows_of_many_lengths<double, std::int8_t>(); }
TEST(VectorStencils, OfFloats) { sweep_rows_of_many_lengths<float, double>(); }
TEST(VectorStencils, OfBytes) { sweep_rows_of_many_lengths<std::uint8_t, std::uint16_t>(); }

// A radius of 1 is swept in registers and in place, where the processor has AVX2. Each
// neighbour has its own weight.
constexpr auto kAllNeighbours = []<class Around>(Around u) {
  const auto row = [&](auto... outer) {
    return u(outer..., -1) / 3 + u(outer..., 0) / 5 + u(outer..., 1) / 7;
  };
  const auto layer = [&](auto... outer) {
    return row(outer..., -1) / 2 + row(outer..., 0) / 3 + row(outer..., 1) / 4;
  };
  if constexpr (std::tuple_size_v<decltype(u.index())> == 2) {
    return layer() + u.index()[0] * 3 + u.index()[1];
  } else {
    return layer(-1) / 2 + layer(0) / 3 + layer(1) / 5;
  }
};

template <class T, int Rank, class Body>
void sweep_with_each_edge(const Point<Rank>& extents, const Body& body) {
  Point<Rank> block{};
  for (int a = 0; a < Rank; ++a) block[a] = 1 + extents[a] * 2 / 3;
  Twin<T, Rank> swept("swept", Domain<Rank>(extents).distributed(Distribution::block, block));
  step([&] {
    for (int turn = 0; turn < 7; ++turn) {
      Stencil<Rank> shape(1, {}, 1 + turn % 3 * 4);
      for (int a = 0; a < Rank; ++a)
        shape.edges[a] = static_cast<Edge>(turn < 4 ? turn : (turn + a) % 3);
      swept.sweep(shape, body);
    }
  });
  EXPECT_TRUE(swept.agrees()) << ::testing::PrintToString(extents);
}

TEST(VectorStencils, OfRadiusOne) {
  for (const Index length : {7, 13, 25, 67}) {
    sweep_with_each_edge<double, 3>({3, 8, length}, kAllNeighbours);
    sweep_with_each_edge<double, 3>({7, 4, length}, kAllNeighbours);
    sweep_with_each_edge<float, 2>({17, length}, kAllNeighbours);
  }
  sweep_with_each_edge<double, 3>({1, 2, 40}, kAllNeighbours);
  sweep_with_each_edge<double, 3>({2, 1, 40}, kAllNeighbours);
  sweep_with_each_edge<double, 3>({7, 20, 90}, kAllNeighbours);
  sweep_with_each_edge<float, 2>({1, 70}, kAllNeighbours);
  sweep_with_each_edge<float, 2>({9, 1100}, kAllNeighbours);
}

TEST(VectorStencils, OfRadiusOneWithOffsetsThatVary) {
  sweep_with_each_edge<std::int64_t, 2>(
      {30, 70}, [](auto u) { return u(u(0, 0) % 2, u(1, 1) % 2) / 2 + u(-1, 0) / 3; });
}

TEST(VectorStencils, OfRadiusOneThatSetErrno) {
  Twin<double, 2> swept("swept", Domain{40, 100});
  swept.array(30, 50) = swept.values[30 * 100 + 50] = 1e9;
  const auto body = [](auto u) { return std::isinf(std::exp(u(-1, 1) / 1e4)) ? 0 : u(1, -1); };
  const Stencil<2> shape(1, {wrap, wrap}, 4);
  errno = 0;
  stencil(swept.array, shape, body);
  EXPECT_EQ(errno, ERANGE);
  sweep_serially<double, 2>(swept.values, {40, 100}, shape, body);
  EXPECT_TRUE(swept.agrees());
}

}  // namespace
}  // namespace tarn::scenario
