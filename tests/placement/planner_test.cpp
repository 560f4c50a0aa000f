// The planner's answers to made-up load reports: when a loop ends, and how its choices follow
// prices.
#include "placement/planner.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "placement/probe.hpp"

namespace tarn::placement {
namespace {

constexpr std::uint32_t kPlannedBlockBytes = 1 << 20;

class Planning : public ::testing::Test {
 protected:
  void start(std::uint32_t nodes, const char* policy = "adaptive") {
    Planner::BalancedLoop loop{*parse_policy(policy)};
    load_report = {};
    for (std::uint32_t node = 0; node < nodes; ++node) {
      loop.nodes.push_back(NodeId{node});
      load_report.workers.push_back({.node = NodeId{node}, .threads = 1, .is_busy = true});
    }
    planner.emplace(loop, holders, 1);
  }
  void start_afresh(std::uint32_t nodes, const char* policy = "adaptive") {
    holders.clear();
    start(nodes, policy);
  }

  // Each node has 20 blocks. Those of the first twentieth of the nodes are 30 times as hot.
  void forecast(float cold, bool calls = false) {
    const auto nodes = static_cast<std::uint32_t>(load_report.workers.size());
    for (std::uint32_t block = 0; block < 20 * nodes; ++block)
      load_report.forecast[{1, block, calls}] = {NodeId{block / 20}, kPlannedBlockBytes,
                                                 block < nodes ? 30 * cold : cold};
  }

  void set(float WorkerLoad::*field, float value) {
    for (WorkerLoad& load : load_report.workers) load.*field = value;
  }

  Plan plan() { return planner->answer(load_report, 0).value(); }

  // The iterations that each node would run.
  std::vector<double> shares(const Plan& plan) {
    std::vector<double> counts(load_report.workers.size());
    for (const auto& [block, demand] : load_report.forecast)
      counts[number(demand.owner)] += demand.iterations;
    for (const Transfer& route : plan.routes) {
      const double count = route.amount * load_report.forecast.at(route.block).iterations;
      counts[number(route.from)] -= count;
      counts[number(route.to)] += count;
    }
    return counts;
  }

  Holders holders;
  std::optional<Planner> planner;
  LoadReport load_report;
};

TEST_F(Planning, ALoopEndsOnlyAfterALoadReportWithNoDeliveriesSinceTheLast) {
  start(2);
  EXPECT_FALSE(planner->answer({}, 0));

  start(2);
  EXPECT_TRUE(planner->answer(load_report, 0));
  for (WorkerLoad& load : load_report.workers) load.is_busy = false;
  load_report.workers[1].delivered = 3;  // The other may have answered before they came.
  EXPECT_TRUE(planner->answer(load_report, 0));
  EXPECT_FALSE(planner->answer(load_report, 0));
}

TEST_F(Planning, ASweepOfTheDisksWaitsUntilNoMoreRecordsCanCome) {
  start(2);
  load_report.workers[0] = {.is_paced = true, .awaits_sweep = true};
  EXPECT_EQ(plan().sweep, 0);
  load_report.workers[1] = {.node = NodeId{1}, .delivered = 1};
  EXPECT_EQ(plan().sweep, 0);
  EXPECT_EQ(plan().sweep, 1);
}

TEST_F(Planning, WorkersGoRoundOnlyWhileMostWouldWaitForAFew) {
  const auto passes_after = [&](double ns) { return planner->answer(load_report, ns)->passes; };
  start(4);
  const auto rest = [&](std::uint32_t node) {
    load_report.workers[node] = {.node = NodeId{node}, .is_paced = true, .awaits_sweep = true};
  };
  rest(0), rest(1);
  load_report.workers[3].is_scouting = true;
  EXPECT_EQ(passes_after(1e6), 0) << "the loop is still short";
  load_report.workers[1].is_busy = true;
  EXPECT_EQ(passes_after(1e9), 0) << "most are busy";
  rest(1);
  EXPECT_EQ(passes_after(0), 1) << "a second pass would miss the scout's records too";
  for (WorkerLoad& load : load_report.workers) load.is_busy = true, load.is_scouting = false;
  EXPECT_EQ(passes_after(0), 1) << "most are in their first sweep";
  load_report.workers[0].may_help = load_report.workers[1].may_help = true;
  EXPECT_GT(passes_after(0), 1);
  rest(0), rest(1), rest(2), rest(3);
  Plan leave = plan();
  EXPECT_EQ(std::pair(leave.sweep, leave.passes), std::pair(1U, std::uint8_t{0}));
  planner->put_off_sweep(leave);
  EXPECT_EQ(leave.sweep, 0);
  EXPECT_EQ(plan().sweep, 1);
}

TEST_F(Planning, SendersThatOnlyAwaitASlowRecipientBeginTheirFirstSweep) {
  start(16);
  for (int node = 0; node < 3; ++node) load_report.workers[node].is_scouting = true;
  EXPECT_EQ(planner->answer(load_report, 1e9)->passes, 0);
  load_report.workers[2].is_scouting = false;
  EXPECT_EQ(plan().passes, 1);
}

TEST_F(Planning, AStragglersLateAnswersDoNotSpaceOutThePlans) {
  start(2);
  EXPECT_LT(planner->answer(load_report, 1e9)->budget_ns, 3e8);
  for (const auto flag : {&WorkerLoad::is_paced, &WorkerLoad::is_scouting}) {
    start(2);
    load_report.workers[0].*flag = true;
    EXPECT_LT(planner->answer(load_report, 1e9)->budget_ns, 2e8);
  }
}

TEST_F(Planning, LateScoutsGoByTheRoutesOfMostWorkersSamples) {
  start(4);
  for (WorkerLoad& load : load_report.workers) load.iterations_left = 1000;
  EXPECT_FALSE(plan().is_routed);
  forecast(1e5);
  load_report.workers[0].is_scouting = true;
  EXPECT_FALSE(plan().is_routed);
  load_report.workers[1].is_scouting = true;
  EXPECT_TRUE(plan().is_routed);
}

TEST_F(Planning, HotBlocksAreSpreadOverAThousandNodes) {
  start(1000);
  forecast(16'000);
  const double mean = 20 * 16'000 * (0.95 + 0.05 * 30);
  EXPECT_LT(std::ranges::max(shares(plan())), 1.35 * mean);
  EXPECT_LT(planner->decisions().copies, 2000);
}

// Fifty blocks on each node. The first twentieth of all blocks have most of the demand, unevenly.
TEST_F(Planning, UnevenDemandIsLevelledOnFewNodesOrMany) {
  for (const std::uint32_t nodes : {3, 16, 400}) {
    start_afresh(nodes);
    double mean = 0;
    for (std::uint32_t block = 0; block < 50 * nodes; ++block) {
      const auto demand =
          static_cast<float>(20'000 * (block < nodes * 5 / 2 ? 300 + 3000.0 / (block + 1) : 17));
      load_report.forecast[{1, block}] = {NodeId{block / 50}, kPlannedBlockBytes, demand};
      mean += demand / nodes;
    }
    EXPECT_GT(std::ranges::max(shares({})), 2 * mean);
    EXPECT_LT(std::ranges::max(shares(plan())), 1.1 * mean) << nodes << " nodes";
  }
}

TEST_F(Planning, TheLastIterationsAreSharedOutAmongAllWhoAreIdle) {
  start(15);
  load_report.workers[0].iterations_left = 16'000;
  load_report.workers[0].iteration_ns = load_report.workers[0].iteration_cpu_ns = 100'000;
  const std::vector<Transfer> loans = plan().loans;
  EXPECT_GE(loans.size(), 13);
  for (const Transfer& loan : loans) EXPECT_LT(loan.amount, 1.1 * 16'000 / 15);
}

TEST_F(Planning, EvenDemandStaysAtHome) {
  start(20);
  for (std::uint32_t block = 0; block < 400; ++block)
    load_report.forecast[{1, block}] = {NodeId{block / 20}, kPlannedBlockBytes,
                                        16'000.0F + block % 7 * 100};
  EXPECT_THAT(plan().routes, ::testing::IsEmpty());
}

TEST_F(Planning, CopiesFollowTheLinksSpeedAndTheBodysCost) {
  const auto copies = [&](float ns_per_byte, float record_ns) {
    start_afresh(20);
    forecast(100, true);
    set(&WorkerLoad::ns_per_byte, ns_per_byte);
    set(&WorkerLoad::record_ns, record_ns);
    plan();
    return planner->decisions().copies;
  };
  EXPECT_GE(copies(1.2, 5000), 15);
  EXPECT_LT(copies(100, 5000), 4);
  EXPECT_EQ(copies(1.2, 100), 0);
  EXPECT_GE(copies(100, 500'000), 15);
}

TEST_F(Planning, CallsThatReadLittleFetchItUnlessACopyIsCheaper) {
  const auto access = [&](float part_bytes) {
    start_afresh(20);
    forecast(10, true);
    set(&WorkerLoad::record_ns, 100'000);
    set(&WorkerLoad::part_bytes, part_bytes);
    return plan().routes.at(0).access;
  };
  EXPECT_EQ(access(256), Access::kFetching);
  EXPECT_EQ(access(65'536), Access::kOnCopy);
}

TEST_F(Planning, ASlowNodeIsGivenLess) {
  start(20);
  forecast(16'000);
  set(&WorkerLoad::record_ns, 50);
  load_report.workers[5].record_ns = 500;
  load_report.workers[6].ns_per_byte = 12;
  for (WorkerLoad& load : load_report.workers) load.ns_per_byte = std::max(load.ns_per_byte, 1.2F);
  const std::vector<double> counts = shares(plan());
  EXPECT_LT(counts[5], counts[7] / 4);
  EXPECT_LT(counts[6], counts[7] / 2);
}

TEST_F(Planning, ALaterLoopUsesTheSameCopiesUntilTheArrayIsWritten) {
  const auto copies = [&] {
    start(20);
    forecast(500, true);
    plan();
    return planner->decisions().copies;
  };
  const std::uint64_t first = copies();
  EXPECT_LT(copies(), first / 4);
  forget(holders, 1);
  EXPECT_EQ(copies(), first);
}

TEST_F(Planning, ALateForecastChangesTheRoutesOnlyIfItChangesThePicture) {
  start(20);
  forecast(16'000);
  EXPECT_TRUE(plan().has_routes);
  forecast(1000);
  for (int late = 0; late < 7; ++late) EXPECT_FALSE(plan().has_routes);
  forecast(2000);
  EXPECT_TRUE(plan().has_routes) << "they add up";
  load_report.forecast = {{{1, 399}, {NodeId{19}, kPlannedBlockBytes, 2e6}}};
  EXPECT_THAT(plan().routes, ::testing::Contains(::testing::Field(&Transfer::from, NodeId{19})));
}

TEST_F(Planning, AFixedFractionKeepsCallsAtTheirOwners) {
  start(20, "ship");
  forecast(500, true);
  EXPECT_THAT(plan().routes, ::testing::IsEmpty());
}

TEST_F(Planning, QueuesAreMovedToWorkersThatHaveRunOut) {
  start(3);
  set(&WorkerLoad::record_ns, 10'000);
  load_report.workers[0].records = 30'000;
  for (std::uint32_t block = 0; block < 3; ++block)
    load_report.workers[0].longest_queues[{1, block, true}] = {NodeId{0}, kPlannedBlockBytes,
                                                               10'000};
  std::map<NodeId, double> moved;
  for (const Transfer& move : plan().moves) moved[move.to] += move.amount;
  EXPECT_NEAR(moved[NodeId{1}], 10'000, 1000);
  EXPECT_NEAR(moved[NodeId{2}], 10'000, 1000);
}

TEST_F(Planning, OnlyIterationsThatAreWorthItAreLent) {
  const auto lent = [&](std::int64_t left, float cpu_ns, double overhead_ns = 0) {
    start(2);
    load_report.workers[0].iterations_left = left;
    load_report.workers[0].iteration_ns = 10'000;
    load_report.workers[0].iteration_cpu_ns = cpu_ns;
    const std::vector<Transfer> loans = planner->answer(load_report, overhead_ns)->loans;
    return loans.empty() ? 0 : loans.front().amount;
  };
  EXPECT_NEAR(lent(90'000, 10'000), 41'000, 3000);
  EXPECT_GT(lent(90'000, 2500), 65'000);  // Its core is shared with three others.
  EXPECT_EQ(lent(90'000, 100), 0);
  EXPECT_EQ(lent(500, 10'000), 0);
  EXPECT_EQ(lent(90'000, 10'000, 100e6), 0);
}

TEST_F(Planning, AWorkerWhoseTimeIsUnknownNeitherLendsNorBorrows) {
  start(4);
  load_report.workers[0].iterations_left = load_report.workers[1].iterations_left = 90'000;
  load_report.workers[0].iteration_ns = load_report.workers[0].iteration_cpu_ns = 10'000;
  load_report.workers[1].iteration_cpu_ns = 10'000;
  const std::vector<Transfer> loans = plan().loans;
  EXPECT_EQ(loans.size(), 2);
  for (const Transfer& loan : loans) {
    EXPECT_EQ(loan.from, NodeId{0});
    EXPECT_NE(loan.to, NodeId{1});
  }
}

TEST_F(Planning, IterationsThatDoLittleWithMuchDataAreNotLent) {
  const auto loans = [&](float bytes) {
    start(2);
    load_report.workers[0].iterations_left = 90'000;
    load_report.workers[0].iteration_ns = load_report.workers[0].iteration_cpu_ns = 10'000;
    load_report.workers[0].iteration_bytes = bytes;
    return plan().loans.size();
  };
  EXPECT_EQ(loans(100), 1);
  EXPECT_EQ(loans(8000), 0);
}

TEST(Probe, ShipsScatteredReadsOfLargeArraysAndCopiesSmallOnes) {
  std::vector<std::uint32_t> scattered;
  scattered.reserve(kProbedIterations);
  for (std::uint32_t k = 0; k < kProbedIterations; ++k) scattered.push_back(k * 7 % 64);
  const std::vector<std::uint32_t> dense(kProbedIterations, 3);
  Probe probe{.missed = scattered,
              .iteration_ns = 30,
              .iterations_left = 1'000'000,
              .blocks = 800,
              .block_bytes = kPlannedBlockBytes,
              .spare_bytes = 100 << 20};
  const auto with = [&](auto change) {
    Probe changed = probe;
    change(changed);
    return choose_movement(changed, Links());
  };
  EXPECT_EQ(choose_movement(probe, Links()), Movement::kShipIterations);
  EXPECT_EQ(with([&](Probe& p) { p.missed = dense; }), Movement::kCaseByCase);
  EXPECT_EQ(with([&](Probe& p) { p.missed = dense, p.calls = true; }), Movement::kShipIterations);
  EXPECT_EQ(with([](Probe& p) { p.block_bytes = 4096; }), Movement::kCopyArray);
  EXPECT_EQ(with([](Probe& p) { p.iteration_ns = 1e5; }), Movement::kCaseByCase);
  EXPECT_EQ(with([](Probe& p) { p.iteration_ns = 1e5, p.is_on_disk = true; }),
            Movement::kShipIterations);
}

TEST_F(Planning, LendsALittleAtATimeOfAVastLoop) {
  start(3);
  load_report.workers[0].iterations_left = 10'000'000'000'000;
  load_report.workers[1].iterations_left = 1'000'000'000;
  set(&WorkerLoad::iteration_ns, 1000);
  set(&WorkerLoad::iteration_cpu_ns, 1000);
  const std::vector<Transfer> loans = plan().loans;
  ASSERT_EQ(loans.size(), 1);
  EXPECT_EQ(loans[0].to, NodeId{2});
  EXPECT_THAT(loans[0].amount, testing::AllOf(testing::Gt(1e6), testing::Lt(1e8)));
}

}  // namespace
}  // namespace tarn::placement
