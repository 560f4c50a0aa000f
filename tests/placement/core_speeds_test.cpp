// What a program makes of its nodes' rates on equal work.
#include "placement/core_speeds.hpp"

#include <gtest/gtest.h>

namespace tarn::placement {
namespace {

class Cores : public ::testing::Test {
 protected:
  // Returns the first node's published speed. It has half as much work as the other four.
  double after_launch_at(double speed, double usual_ns = 1e9) {
    Efforts efforts{{NodeId{0}, {500, usual_ns / 2 / speed}}};
    for (std::uint32_t node = 1; node < 5; ++node) efforts[NodeId{node}] = {1000, usual_ns};
    speeds_.learn(efforts);
    EXPECT_EQ(speeds_.of(NodeId{1}), 1);
    return speeds_.of(NodeId{0});
  }

 private:
  CoreSpeeds speeds_;
};

TEST_F(Cores, AreSlowOnlyIfWellBehindTwiceRunning) {
  for (const double speed : {0.5, 1.0, 0.5, 0.8, 0.75, 2.0, 0.5})
    EXPECT_EQ(after_launch_at(speed), 1);
  EXPECT_DOUBLE_EQ(after_launch_at(0.5), 0.5);
}

TEST_F(Cores, KeepTheirSpeedThroughNoiseAndRecoverAtOnce) {
  after_launch_at(0.5);
  for (const double speed : {0.5, 0.6, 0.45, 0.42}) EXPECT_DOUBLE_EQ(after_launch_at(speed), 0.5);
  EXPECT_EQ(after_launch_at(0.9), 1);
}

TEST_F(Cores, AreNotJudgedByShortLaunches) {
  for (int launch = 0; launch < 5; ++launch) EXPECT_EQ(after_launch_at(0.1, 50e6), 1);
}

}  // namespace
}  // namespace tarn::placement
