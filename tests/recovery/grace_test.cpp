// Steps among machines that slow down for a while, or for good.
#include "caller/recovery/grace.hpp"

#include <gtest/gtest.h>

namespace tarn::recovery {
namespace {

using namespace std::chrono_literals;

// One node after another falls to `speed`, and the step goes at its pace until it is replayed.
struct Spells {
  double speed = 0;
  Duration first{};
  Duration length = 24h;
  Duration period = 24h;
};

// At most an hour.
double seconds_for_step(Duration work, const Spells& spells) {
  constexpr Duration kMoment = 100ms;
  Duration now{};
  Duration began{};
  for (double done = 0; done < static_cast<double>(work / kMoment) && now < 1h; now += kMoment) {
    const Duration slow_for = (now - spells.first) % spells.period;
    const bool is_slow = now >= spells.first && slow_for < spells.length && now - slow_for > began;
    done += is_slow ? spells.speed : 1;
    const Duration last_spell = now > spells.first + spells.length ? spells.length : Duration{};
    if (!is_slow || slow_for < grace_if_slow(now - began, spells.speed, last_spell)) continue;
    began = now;
    done = 0;
  }
  return std::chrono::duration<double>(now).count();
}

TEST(Grace, LetsALongStepEndThoughSomeNodeSlowsDownEveryHalfMinute) {
  EXPECT_LT(seconds_for_step(120s, {0.2, 20s, 10s, 30s}), 170);
}

TEST(Grace, WaitsForANodeThatStaysSlowOnlyAboutAsLongAsAReplayCosts) {
  for (const double speed : {0.06, 0.1, 0.24})
    for (const Duration first : {5s, 30s, 100s})
      EXPECT_LT(seconds_for_step(120s, {speed, first}), 121 + 3 * (first / 1s)) << speed;
}

TEST(Grace, HardlyWaitsForANodeThatHardlyWorks) {
  EXPECT_EQ(grace_if_crawling(30s), 0s);
  EXPECT_EQ(grace_if_crawling(1h), kLongestSilence);
}

TEST(Grace, OutlastsASpellLikeTheLastOnlyIfThatWasBrief) {
  EXPECT_GT(grace_if_slow(2s, 0.2, 10s), 10s);
  EXPECT_LT(grace_if_slow(2s, 0.2, 10min), 2s);
}

}  // namespace
}  // namespace tarn::recovery
