#include "placement/laggards.hpp"

#include <gtest/gtest.h>

#include <functional>

namespace tarn::placement {
namespace {

// Eight nodes scout for 4 s and then run records for 16, if they are of the usual speed. Half of
// their time goes to what is not measured. Gives the second at which the loop is to be resumed.
std::optional<double> resumed_at(const std::function<double(int node, double second)>& speed_of,
                                 double last_nodes_records = 1, double stake_ns = 0) {
  constexpr double kTick = 0.25, kScoutingNs = 20, kRecordNs = 80, kIterations = 1e8;
  LoadReport report;
  for (int node = 0; node < 8; ++node)
    report.workers.push_back(
        {.node = static_cast<NodeId>(node),
         .threads = 1,
         .iterations_left = static_cast<std::int64_t>(kIterations),
         .records = static_cast<std::int64_t>(kIterations * (node == 7 ? last_nodes_records : 1))});
  Laggards laggards;
  for (double second = kTick; second < 200; second += kTick) {
    for (WorkerLoad& load : report.workers) {
      const bool scouts = load.iterations_left > 0;
      std::int64_t& left = scouts ? load.iterations_left : load.records;
      const double each_ns =
          (scouts ? kScoutingNs : kRecordNs) / speed_of(static_cast<int>(load.node), second);
      const double count = std::min(kTick * 0.5e9 / each_ns, static_cast<double>(left));
      left -= static_cast<std::int64_t>(count);
      TimedWork& work = scouts ? load.scouted : load.run;
      work = {work.count + count, work.ns + count * each_ns};
    }
    laggards.note(0, report);
    if (laggards.are_worth_resuming(second * 1e9, stake_ns)) return second;
  }
  return std::nullopt;
}

TEST(Laggards, ANodeThatStaysSlowIsRelievedBeforeTheOthersEnd) {
  for (const double speed : {0.05, 0.25, 0.5}) {
    const auto second = resumed_at([&](int node, double) { return node == 7 ? speed : 1; });
    ASSERT_TRUE(second.has_value()) << speed;
    EXPECT_LT(*second, 15) << speed;
  }
}

TEST(Laggards, OneThatSlowsDownLaterIsToo) {
  const auto second = resumed_at([](int node, double at) { return node == 2 && at > 8 ? 0.1 : 1; });
  ASSERT_TRUE(second.has_value());
  EXPECT_LT(*second, 22);
}

TEST(Laggards, ASpellMoreWorkOrALongReplayIsNoReason) {
  EXPECT_FALSE(resumed_at([](int node, double at) { return node == 7 && at < 3 ? 0.1 : 1; }));
  EXPECT_FALSE(resumed_at([](int node, double) { return 0.8 + 0.05 * node; }));
  EXPECT_FALSE(resumed_at([](int, double) { return 1; }, 4));
  EXPECT_FALSE(resumed_at([](int node, double) { return node == 7 ? 0.5 : 1; }, 1, 30e9));
}

}  // namespace
}  // namespace tarn::placement
