// Bodies with constant offsets, which the compiler vectorises, on rows of every length near a
// vector's.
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

}  // namespace
}  // namespace tarn::scenario
