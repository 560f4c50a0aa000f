#include "worker/pace.hpp"

#include <gtest/gtest.h>

#include "net/event_loop.hpp"

namespace tarn::worker {
namespace {

TEST(Pace, OpensItsPartOfTheSlotsWithNoLongGap) {
  constexpr std::uint64_t kSlots = 100'000;
  constexpr std::uint64_t kFirst = 17'000'000'000;
  const ProgramId program{0x1234'5678'9abc'def1};
  for (const double pace : {0.005, 0.1, 0.5, 1.0}) {
    double open = 0;
    for (std::uint64_t slot = kFirst, last = kFirst; slot < kFirst + kSlots; ++slot) {
      ASSERT_FALSE(is_open_slot(program, slot, 0));
      if (!is_open_slot(program, slot, pace)) continue;
      ASSERT_TRUE(is_open_slot(program, slot, pace * 1.5));
      ASSERT_LE(static_cast<double>(slot - std::exchange(last, slot)), 3 / pace);
      ++open;
    }
    EXPECT_NEAR(open / kSlots, pace, pace / 50);
  }
}

TEST(Pace, PutsATimerOffWhileItIsHeldButNotForEver) {
  using namespace std::chrono_literals;
  net::EventLoop loop;
  Pace pace(loop, ProgramId{1}, [](bool) {});
  std::string order;
  pace.set(0);
  pace.after(1ms, 1h, [&] { order += "old "; });
  pace.after(1ms, 10ms, [&] {
    order += "young ";
    pace.set(1);
    pace.after(1ms, 1h, [&] { order += "free"; });
  });
  while (!order.ends_with("free")) loop.run_one();
  EXPECT_EQ(order, "young old free");
}

TEST(Leeway, IsForSmallLoopsAndLittleOfTheTime) {
  using namespace std::chrono_literals;
  Leeway leeway;
  Time now(1h);
  EXPECT_TRUE(leeway.allows(1ms, now));
  EXPECT_FALSE(leeway.allows(30ms, now));
  Duration had{};
  for (const Time end = now + 100s; now < end; now += 1ms) {
    if (!leeway.allows({}, now)) continue;
    leeway.spend(1ms);
    had += 1ms;
  }
  EXPECT_GT(had, 400ms);
  EXPECT_LT(had, 600ms);
}

TEST(Leeway, SaysWhenASmallLoopMayGoOn) {
  using namespace std::chrono_literals;
  Leeway leeway;
  const Time now(1h);
  ASSERT_TRUE(leeway.allows({}, now));
  leeway.spend(1min);
  ASSERT_FALSE(leeway.allows(1min, now));
  EXPECT_EQ(leeway.take_wait(), std::nullopt);
  ASSERT_FALSE(leeway.allows({}, now));
  const Duration wait = leeway.take_wait().value_or(1h);
  EXPECT_LT(wait, 6s);
  EXPECT_TRUE(leeway.allows({}, now + wait));
}

}  // namespace
}  // namespace tarn::worker
