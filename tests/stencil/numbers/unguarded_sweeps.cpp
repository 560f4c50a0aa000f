// Sweeps in registers may go without the plugin's guards. Whatever NaNs they meet, they must give
// the bits of a sweep by rows, which has them all.
#include <cmath>
#include <random>

#include "../serial.hpp"

namespace tarn::scenario {
namespace {

template <class T>
using BitsOf = std::conditional_t<sizeof(T) == 4, std::uint32_t, std::uint64_t>;

// Numbers, among which are infinities, and NaNs of either sign and any payload.
template <class T>
std::vector<T> draw_field(Index size, std::mt19937_64& random) {
  std::vector<T> values = noise<T>(size, random());
  constexpr T kInfinity = std::numeric_limits<T>::infinity();
  for (int left = std::array{0, 1, 3, 200}[random() % 4]; left > 0; --left) {
    const auto bits = static_cast<BitsOf<T>>(random() % 2 == 0 ? random() : random() << 63);
    values[random() % size] = std::bit_cast<T>(bits | std::bit_cast<BitsOf<T>>(kInfinity));
  }
  return values;
}

template <class T, int Rank, class Body>
bool is_unguarded(const Body& body) {
  const detail::Sweep<Rank, Body, std::tuple<T>> sweep{body};
  const detail::SweptRows rows;
  detail::SweepBox box{.state = &sweep, .inputs = &rows, .outputs = &rows, .in_registers = true};
  sweep.kKernel.sweep[detail::vector_level()](box);
  return box.has_any_nan;
}

template <class T, int Rank, class Body>
void compare_with_rows(bool needs_guards, const Body& body) {
  if (detail::kSweepsInRegisters && detail::vector_level() > 0) {
    EXPECT_EQ((is_unguarded<T, Rank>(body)), !needs_guards);
  }
  for (std::uint64_t seed = 0; seed < 12; ++seed) {
    std::mt19937_64 random(seed);
    Point<Rank> extents{};
    Stencil<Rank> shape(1, {}, 1 + random() % 5);
    for (int a = 0; a < Rank; ++a) {
      extents[a] = 3 + random() % (a == Rank - 1 ? 150 : 20);
      shape.edges[a] = static_cast<Edge>(random() % 4);
    }
    const Domain<Rank> grid(extents);
    const auto swept = fresh<T>("swept", grid), by_rows = fresh<T>("by_rows", grid);
    const auto unused = fresh<T>("unused", grid);
    const std::vector<T> values = draw_field<T>(grid.size(), random);
    step([&] {
      swept.put(values), by_rows.put(values);
      stencil(swept, shape, body);
      stencil(
          by_rows, shape, [body](auto u, auto) { return body(u); }, unused);
    });
    EXPECT_TRUE(same_bits(swept.get(), by_rows.get())) << "seed " << seed;
  }
}

TEST(UnguardedSweeps, OfPlainArithmetic) {
  compare_with_rows<double, 3>(false, [](auto u) {
    return 0.5 * u(0, 0, 0) + 0.1 * (u(0, 0, -1) - u(0, 1, 0)) + u(1, 0, 0) * u(-1, 0, 0) / 4096;
  });
}

TEST(UnguardedSweeps, OfFloatsWithACapturedNan) {
  for (const float weight : {0.25F, -std::nanf("77")})
    compare_with_rows<float, 2>(false, [weight](auto u) { return weight * u(0, 1) - u(-1, 0); });
}

TEST(UnguardedSweeps, AreNotForABodyThatCopies) {
  compare_with_rows<double, 2>(true, [](auto u) {
    const double centre = u(0, 0), sum = u(0, 1) - u(1, 0);
    return centre != centre ? centre : sum;
  });
}

TEST(UnguardedSweeps, AreNotForABodyThatReadsBits) {
  compare_with_rows<float, 2>(true, [](auto u) {
    const union {
      float real;
      std::int32_t bits;
    } east{u(0, 1)};
    return static_cast<float>(east.bits >> 12) - u(1, 0);
  });
}

}  // namespace
}  // namespace tarn::scenario
