// Float increments that a float or the default modes would not keep.
#include <cfenv>
#include <cmath>

#include "scenario.hpp"

namespace tarn::scenario {
namespace {

TEST(Loops, AddDoublesOfAnySizeToFloats) {
  constexpr Index kCount = 1 << 12;
  const auto total = fresh<float>("total", Domain{4});
  forall(Domain{kCount}, [=](Index k) {
    total(0) += 0x1p-151;
    total(1) += k == 0 ? 1e300 : k == 1 ? -1e300 : 1.0;
    total(2) -= k == 0 ? 1e300L : k == 1 ? -1e300L : 1.0L;
    if (k > 0) return;
    total(3) += 1e39;
    total(3) += 1.0;
    total(3) -= 1e39;
    total(3) = total(3) * 2;
  });
  EXPECT_THAT(total.get(), ElementsAre(0x1p-139F, kCount - 2, 2 - kCount, 2));
}

TEST(Loops, CountEachIncrementOfAnOwnElementOnce) {
  const auto grid = Domain{40, 600}.distributed(Distribution::block, {8, 200});
  const auto sums = fresh<double>("sums", grid);
  const auto counts = fresh<std::int32_t>("counts", grid);
  const auto ones = fresh<float>("ones", grid);
  forall(grid, [=](Index y, Index x) { ones(y, x) += 1.0; });
  // After its first increment, an iteration may leave its dense row in each of these ways.
  forall(grid, [=](Index y, Index x) {
    sums(y, x) += 1;
    counts(y, x) += static_cast<int>(ones(y, (x + 1) % 600));
    if (x % 97 == 0) sums(y, x) += 2;
    if (x % 101 == 0) counts(y, x) = 7;
    if (x % 103 == 0) sums(y, 599 - x) += 4;
  });
  const std::vector<double> found = sums.get();
  const std::vector<std::int32_t> counted = counts.get();
  for (Index k = 0; k < grid.size(); ++k) {
    const Index x = k % 600;
    ASSERT_EQ(found[k], 1 + (x % 97 == 0 ? 2 : 0) + ((599 - x) % 103 == 0 ? 4 : 0)) << k;
    ASSERT_EQ(counted[k], x % 101 == 0 ? 7 : 1) << k;
  }
}

TEST(Steps, RoundTheirOwnIncrementsAsTheCallerAsks) {
  const auto sum = fresh<double>("sum", Domain{1});
  std::fesetround(FE_UPWARD);
  step([&] {
    sum(0) = 1;
    sum(0) += 1e-40;
    sum(0) += 1e-40;
  });
  std::fesetround(FE_TONEAREST);
  EXPECT_EQ(+sum(0), 1 + 0x1p-51);
}

}  // namespace
}  // namespace tarn::scenario
