// Seeded random stencils against the serial model. FIRST_SEED and SEEDS choose the seeds.
#include <cstdlib>
#include <random>

#include "../serial.hpp"

namespace tarn::scenario {
namespace {

class Dice {
 public:
  explicit Dice(std::uint64_t seed) : random_(seed) {}
  Index between(Index least, Index most) {
    return least + static_cast<Index>(random_() % (most - least + 1));
  }
  bool one_in(Index count) { return between(1, count) == 1; }

 private:
  std::mt19937_64 random_;
};

// Weighs some neighbours in three arrays. Each has its own weight, so that no two can be confused.
template <class T, int Rank>
struct Taps {
  static constexpr int kCount = 6;
  std::array<Point<Rank>, kCount> offsets{};

  template <class Swept, class Floats, class Shorts>
  T operator()(Swept u, Floats f, Shorts s) const {
    using Sum = std::conditional_t<std::is_integral_v<T>, std::uint64_t, T>;
    Sum sum = static_cast<Sum>(std::apply(f, offsets[1])) + std::apply(s, offsets[2]);
    for (int k = 0; k < kCount; ++k)
      sum += static_cast<Sum>(std::apply(u, offsets[k])) * static_cast<Sum>(k == 0 ? 1 : 2 * k);
    return static_cast<T>(std::is_integral_v<T> ? sum : sum / 32);
  }
};

template <int Rank>
Point<Rank> draw_extents(Dice& dice) {
  constexpr std::array<Index, 4> kLongest{6000, 150, 30, 12};
  Point<Rank> extents{};
  for (Index& extent : extents) extent = dice.between(1, dice.one_in(4) ? 4 : kLongest[Rank - 1]);
  return extents;
}

template <int Rank>
Domain<Rank> draw_layout(Dice& dice, const Point<Rank>& extents) {
  Point<Rank> block{};
  if (!dice.one_in(5))
    for (int a = 0; a < Rank; ++a)
      block[a] = dice.between(1 + extents[a] / (Rank == 1 ? 60 : 9), 1 + extents[a] * 2 / 3);
  return Domain<Rank>(extents).distributed(
      dice.one_in(2) ? Distribution::block : Distribution::block_cyclic, block);
}

template <class T, int Rank>
std::pair<Stencil<Rank>, Taps<T, Rank>> draw_stencil(Dice& dice) {
  Stencil<Rank> shape(0, {}, dice.one_in(5) ? dice.between(8, 40) : dice.between(0, 5));
  Taps<T, Rank> taps;
  for (int a = 0; a < Rank; ++a) {
    const Index radius = shape.radius[a] = dice.between(0, 4);
    shape.edges[a] = static_cast<Edge>(dice.between(0, 3));
    for (Point<Rank>& offset : taps.offsets) offset[a] = dice.between(-radius, radius);
    taps.offsets[0][a] = dice.one_in(2) ? radius : -radius;
    taps.offsets[3][a] = -taps.offsets[0][a];
  }
  return {shape, taps};
}

template <class T, int Rank>
void try_case(Dice& dice) {
  const Point<Rank> extents = draw_extents<Rank>(dice);
  const Domain<Rank> layout = draw_layout<Rank>(dice, extents);
  Twin<T, Rank> swept("swept", layout, dice.between(0, 999));
  Twin<float, Rank> floats("floats", dice.one_in(2) ? layout : draw_layout<Rank>(dice, extents));
  Twin<std::int16_t, Rank> shorts("shorts", draw_layout<Rank>(dice, extents));
  const auto sweep = [&] {
    // Single elements leave a block as an overlay, which halos must include.
    for (Index writes = dice.between(0, 2); writes > 0; --writes) {
      Point<Rank> index{};
      Index position = 0;
      for (int a = 0; a < Rank; ++a) {
        index[a] = dice.between(0, extents[a] - 1);
        position = position * extents[a] + index[a];
      }
      swept.array[index] = swept.values[position] = T{5};
      floats.array[index] = floats.values[position] = 9;
    }
    const auto [shape, taps] = draw_stencil<T, Rank>(dice);
    swept.sweep(shape, taps, floats, shorts);
    EXPECT_TRUE(swept.agrees()) << ::testing::PrintToString(
        std::tuple("extents", extents, "radius", shape.radius, "edges", shape.edges, shape.sweeps));
  };
  sweep();
  step([&] {
    sweep();
    sweep();
  });
  EXPECT_TRUE(swept.agrees());
  EXPECT_TRUE(floats.agrees());
}

template <class T>
constexpr std::array kByRank{try_case<T, 1>, try_case<T, 2>, try_case<T, 3>, try_case<T, 4>};

std::uint64_t setting(const char* name, std::uint64_t otherwise) {
  const char* text = std::getenv(name);
  return text != nullptr ? std::stoull(text) : otherwise;
}

TEST(RandomStencils, MatchTheSerialModel) {
  constexpr std::array kCases{kByRank<double>, kByRank<float>, kByRank<std::uint8_t>,
                              kByRank<std::int64_t>};
  const std::uint64_t first = setting("FIRST_SEED", 0);
  for (std::uint64_t seed = first; seed < first + setting("SEEDS", 64) && !HasFailure(); ++seed) {
    SCOPED_TRACE("seed " + std::to_string(seed));
    Dice dice(seed);
    kCases[seed / 4 % 4][seed % 4](dice);
  }
}

}  // namespace
}  // namespace tarn::scenario
