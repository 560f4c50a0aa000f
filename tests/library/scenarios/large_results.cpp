// Calls whose results are too large for the replies that were expected, and are made again by
// their callers.
#include "scenario.hpp"

namespace tarn::scenario {
namespace {

TEST(Calls, GiveLargeResultsAndWriteOnce) {
  constexpr Index kCalls = 96, kSmall = 40, kLargeBytes = 3 << 20;
  const auto seed = fresh<Index>("seed", spread(kCalls, 8));
  const auto made = fresh<Index>("made", seed.domain());
  const auto last = fresh<Index>("last", seed.domain());
  forall(seed.domain(), [=](Index k) { seed(k) = k; });
  forall(seed.domain(), [=](Index k) {
    const Index near = (k + 8) % kCalls, far = (k + 16) % kCalls;
    made(k) = 100;
    const auto outer = on(seed(near), [=] {
      made(k) += 10;
      auto inner = on(seed(far), [=] {
        made(k) += 1;
        return std::vector<char>(k < kSmall ? 1 : kLargeBytes, static_cast<char>(seed(far)));
      });
      if (k % 2 == 0) inner.resize(1);
      return inner;
    });
    last(k) = outer.back() + made(k);
  });
  EXPECT_THAT(made.get(), Each(111));
  const std::vector<Index> got = last.get();
  for (Index k = 0; k < kCalls; ++k) EXPECT_EQ(got[k], (k + 16) % kCalls + 111) << k;
}

}  // namespace
}  // namespace tarn::scenario
