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
