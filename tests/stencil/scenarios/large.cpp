// Stencils that outgrow a core's cache, so that they are cut into tiles, and that outlast a node.
#include <cstdio>
#include <cstdlib>

#include "../serial.hpp"

namespace tarn::scenario {
namespace {

using enum Edge;
using Word = std::uint64_t;  // Integers never settle, so a wrong value stays wrong.

constexpr auto kCorners = [](auto u) {
  return u(0, 0, 0) + 2 * u(-1, 1, -1) + 4 * u(1, -1, 1) + 6 * u(0, 1, 0) + 8 * u(1, 0, -1);
};

TEST(LargeStencils, OfRankOne) {
  for (const Edge edge : {wrap, clamp, reflect, fixed}) {
    Twin<Word, 1> line("line", Domain{700'001});
    line.sweep({3, {edge}, 9}, [](auto u) { return u(-3) + 2 * u(0) + 4 * u(3); });
    EXPECT_TRUE(line.agrees());
  }
}

TEST(LargeStencils, OfRankTwoWithLongRows) {
  Twin<Word, 2> sheet("sheet", Domain{23, 60'001});
  const Twin<std::uint8_t, 2> mask("mask", sheet.array.domain());
  for (const Edge edge : {wrap, reflect}) {
    sheet.sweep(
        {2, {edge, edge}, 7}, [](auto u, auto m) { return u(-2, 1) + 2 * u(2, -2) + m(1, 2); },
        mask);
    EXPECT_TRUE(sheet.agrees());
  }
}

TEST(LargeStencils, OfRankThree) {
  Twin<Word, 3> cube("cube", Domain{101, 103, 299});
  cube.sweep({1, {reflect, wrap, clamp}, 6}, kCorners);
  cube.sweep({1, {fixed, clamp, fixed}, 5}, kCorners);
  EXPECT_TRUE(cube.agrees());
}

TEST(LargeStencils, OfRankFour) {
  Twin<Word, 4> field("field", Domain{25, 27, 29, 67});
  field.sweep({{1, 2, 1, 2}, {clamp, wrap, reflect, wrap}, 4},
              [](auto u) { return u(1, -2, 1, -2) + 2 * u(-1, 2, -1, 2) + 4 * u(0, 0, 1, 0); });
  EXPECT_TRUE(field.agrees());
}

TEST(LargeStencils, ReadUnwrittenBlocksAsZeros) {
  const auto a = fresh<Word>("a", Domain{40, 41, 42}.distributed(Distribution::block, {8, 8, 8}));
  std::vector<Word> values(a.domain().size());
  a(0, 0, 0) = values[0] = 1;
  const Stencil<3> shape(1, {wrap, wrap, wrap}, 30);
  stencil(a, shape, kCorners);
  sweep_serially<Word, 3>(values, a.domain().extents(), shape, kCorners);
  EXPECT_TRUE(same_bits(a.get(), values));
}

// It sweeps until STOP_FILE exists, and then twice more.
TEST(EndlessStencils, MatchTheSerialModel) {
  const char* stop = std::getenv("STOP_FILE");
  ASSERT_NE(stop, nullptr);
  Twin<Word, 3> cube("cube", Domain{20, 23, 33}.distributed(Distribution::block, {5, 6, 11}));
  Stencil<3> shape(1, {reflect, clamp, wrap}, 20);
  const auto sweep = [&] { stencil(cube.array, shape, kCorners); };
  int rounds = 0;
  for (int left = 2; left > 0; left -= std::filesystem::exists(stop)) {
    std::printf("round %d\n", rounds++);
    std::fflush(stdout);
    sweep();
    step([&] {
      sweep();
      sweep();
    });
  }
  shape.sweeps *= 3 * rounds;
  sweep_serially<Word, 3>(cube.values, cube.array.domain().extents(), shape, kCorners);
  EXPECT_TRUE(cube.agrees());
}

}  // namespace
}  // namespace tarn::scenario
