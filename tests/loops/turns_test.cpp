// The order in which a program's launches have its workers.
#include "caller/loops/turns.hpp"

#include <gtest/gtest.h>

#include <atomic>
#include <vector>

namespace tarn::loops {
namespace {

TEST(Turns, ComeToOneThatMustBeAloneThoughOthersAlwaysOverlap) {
  Turns turns;
  std::atomic<int> sharing = 0;
  std::vector<std::jthread> others(8);
  for (std::jthread& other : others) {
    other = std::jthread([&](const std::stop_token& stop) {
      while (!stop.stop_requested()) {
        const Turns::Lease turn = turns.wait({}, false);
        ++sharing;
        std::this_thread::sleep_for(std::chrono::milliseconds(5));
        --sharing;
      }
    });
  }
  for (int round = 0; round < 20; ++round) {
    while (sharing < 2) std::this_thread::yield();
    const Turns::Lease alone = turns.wait({}, true);
    const Turns::Lease within = turns.wait({}, false);
    EXPECT_EQ(sharing, 0);
  }
}

}  // namespace
}  // namespace tarn::loops
