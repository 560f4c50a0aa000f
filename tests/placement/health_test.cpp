#include "placement/health.hpp"

#include <gmock/gmock.h>

#include <random>

#include "placement/gauge.hpp"
#include "placement/homes.hpp"

namespace tarn::placement {
namespace {

using namespace std::chrono_literals;
using ::testing::ElementsAre;
using ::testing::IsEmpty;

constexpr double kRate = 1e9;
constexpr NodeId kVictim{3};

// Nodes that report what the test has set, four times a second.
class Judged : public ::testing::Test {
 protected:
  Judged() {
    for (std::uint32_t k = 0; k < 8; ++k) {
      members.push_back(NodeId{k});
      nodes[NodeId{k}] = {kRate, kRate, ProcessorUse{k, 4, 4, 0, 4}, std::to_string(k)};
    }
  }

  void run_for(Duration time) {
    for (const Time end = now + time; now < end; now += 250ms) {
      for (const auto& [node, measurements] : nodes) judge.hear(node, measurements, now);
      judge.review(members, now);
    }
  }
  void set_link(NodeId node, double part) { nodes[node].link_bytes_per_s = part * kRate; }
  std::vector<NodeId> aside() const { return judge.health().set_aside(); }
  std::uint64_t changes() const { return judge.health().version.second; }

  std::vector<NodeId> members;
  std::map<NodeId, Measurements> nodes;
  Judge judge{{}, 1, {}};
  Time now = Time{} + 1h;
};

TEST_F(Judged, ASlowLinkIsSetAsideAtOnceAndTakenBackWithinTenSecondsEachTime) {
  for (std::uint64_t fault = 1; fault <= 5; ++fault) {
    set_link(kVictim, 0.1);
    run_for(1s);
    EXPECT_THAT(judge.health().slow,
                ElementsAre(std::pair(kVictim, Slowness{Resource::kLink, 0.1})));
    run_for(10s);
    set_link(kVictim, 1);
    run_for(8s);
    EXPECT_THAT(judge.health().slow, IsEmpty());
    EXPECT_EQ(changes(), 2 * fault);
  }
}

TEST_F(Judged, TwoPeersSetALinkAsideIfItsOwnReportsDoNotCome) {
  run_for(1s);
  const auto witness = [&](std::uint32_t k) {
    nodes[NodeId{(number(kVictim) + k) % 8}].full_links = {{kVictim, kRate / 1000}};
  };
  witness(1), witness(2);
  run_for(5s);
  EXPECT_THAT(aside(), IsEmpty());
  nodes[NodeId{(number(kVictim) + 2) % 8}].full_links.clear();
  nodes.erase(kVictim);
  run_for(1s);
  EXPECT_THAT(aside(), IsEmpty());
  witness(2);
  run_for(250ms);
  EXPECT_THAT(aside(), ElementsAre(kVictim));
}

TEST_F(Judged, PeersSetALinkAsideAtOnceIfItsNodeAgreesOrANewJudgeHasNotHeardFromIt) {
  run_for(1s);
  nodes[NodeId{0}].full_links = {{kVictim, kRate / 1000}};
  set_link(kVictim, 0.3);
  run_for(2s);
  set_link(kVictim, 0.002);
  nodes[kVictim].link_in_doubt = true;
  run_for(2s);
  EXPECT_THAT(aside(), IsEmpty());
  nodes[kVictim].link_in_doubt = false;
  run_for(250ms);
  EXPECT_THAT(aside(), ElementsAre(kVictim));

  judge = Judge({}, 2, judge.usual());
  nodes[NodeId{1}].full_links = nodes[NodeId{0}].full_links;
  nodes.erase(kVictim);
  run_for(750ms);
  EXPECT_THAT(aside(), IsEmpty());
  run_for(250ms);
  EXPECT_THAT(aside(), ElementsAre(kVictim));
}

TEST_F(Judged, ANodeWithMoreThreadsKeepsItsSizeUnderANewJudge) {
  nodes[kVictim].threads = 2;
  run_for(1s);
  EXPECT_THAT(judge.health().sizes, ElementsAre(std::pair(kVictim, 2)));
  judge = Judge(judge.health(), 2, {});
  nodes.erase(kVictim);
  run_for(1s);
  EXPECT_EQ(judge.health().size_of(kVictim), 2);
  EXPECT_EQ(changes(), 1);
}

TEST_F(Judged, ALinkThatIsSetAsideIsJudgedAgainOnlyIfItHardlyWorks) {
  for (const double speed : {0.2, 0.1}) {
    set_link(kVictim, speed);
    run_for(2s);
  }
  EXPECT_EQ(changes(), 1);
  EXPECT_GT(judge.health().speed_of(kVictim), 0.05);
  set_link(kVictim, 0.01);
  run_for(1s);
  EXPECT_LT(judge.health().speed_of(kVictim), 0.05);
}

TEST_F(Judged, AHungDiskIsSetAsideThoughNoDiskIsInUseUnlessMostHang) {
  for (auto& [node, measurements] : nodes) measurements.disk_bytes_per_s.reset();
  nodes[kVictim].disk_hangs = true;
  run_for(2s);
  EXPECT_THAT(aside(), ElementsAre(kVictim));
  for (auto& [node, measurements] : nodes) measurements.disk_hangs = true;
  run_for(10s);
  EXPECT_THAT(aside(), IsEmpty());
}

TEST_F(Judged, ALinkThatFlapsStaysAside) {
  for (const Duration spell : {2s, 5s, 7s, 9s}) {
    const std::uint64_t before = changes();
    for (int flap = 0; flap < 20; ++flap) {
      set_link(kVictim, 0.1);
      run_for(spell);
      set_link(kVictim, 1);
      run_for(spell);
    }
    EXPECT_LE(changes() - before, 1);
    EXPECT_THAT(aside(), ElementsAre(kVictim));
  }
}

TEST_F(Judged, ALinkThatFlapsEveryNineSecondsIsTakenBackOnlyOnce) {
  for (int flap = 0; flap < 20; ++flap) {
    set_link(kVictim, 0.1);
    run_for(9s);
    set_link(kVictim, 1);
    run_for(9s);
  }
  EXPECT_LE(changes(), 3);
  EXPECT_THAT(aside(), ElementsAre(kVictim));
  run_for(1s);
  EXPECT_THAT(aside(), IsEmpty());
}

TEST_F(Judged, AMomentsSlownessAndOrdinaryNoiseChangeNothing) {
  std::mt19937 random(1);
  std::uniform_real_distribution<double> noise(0.5, 2);
  for (int round = 0; round < 200; ++round) {
    for (auto& [node, measured] : nodes) {
      measured.link_bytes_per_s = kRate * noise(random);
      measured.disk_bytes_per_s = kRate * noise(random);
    }
    run_for(2s);
    set_link(kVictim, 0.01);
    run_for(750ms);
  }
  EXPECT_EQ(changes(), 0);
}

TEST_F(Judged, AClusterThatIsSlowOrBusyAllOverHasNoSlowNode) {
  double left = 0;
  for (auto& [node, measured] : nodes) {
    measured.link_bytes_per_s = measured.disk_bytes_per_s = kRate / 100;
    measured.processors->idle = left += 0.2;
  }
  run_for(60s);
  EXPECT_EQ(changes(), 0);
}

TEST_F(Judged, TarnsOwnWorkIsNotSlownessEvenIfANeighbourDoesIt) {
  nodes[NodeId{0}].processors = {0, 4, 0, 4, 4};
  nodes[NodeId{1}].processors = {1, 4, 0, 3.9, 4};
  nodes[NodeId{2}].processors = {1, 4, 0, 0.1, 4};
  run_for(60s);
  EXPECT_EQ(changes(), 0);
}

TEST_F(Judged, ProcessorsThatOthersShareCountInProportion) {
  nodes[kVictim].processors = {3, 4, 0, 2, 4};
  run_for(2s);
  EXPECT_EQ(judge.health().speed_of(kVictim), 0.5);
  EXPECT_THAT(aside(), IsEmpty());
  nodes[kVictim].processors->own = 0.4;
  run_for(2s);
  EXPECT_THAT(aside(), ElementsAre(kVictim));
}

TEST_F(Judged, MildSlownessCountsOnceItLasts) {
  nodes[kVictim].processors = {3, 4, 0, 2.4, 4};
  nodes[NodeId{0}].disk_bytes_per_s = kRate / 5;
  run_for(2s);
  EXPECT_EQ(changes(), 0);
  run_for(2s);
  EXPECT_EQ(judge.health().speed_of(kVictim), 0.6);
  EXPECT_THAT(aside(), ElementsAre(NodeId{0}));
}

TEST_F(Judged, AQuarterOfTheProcessorsCountsAndTheirJitterDoesNot) {
  for (const double own : {3.0, 2.7, 3.4, 3.0}) {
    nodes[kVictim].processors = {3, 4, 0, own, 4};
    run_for(10s);
    EXPECT_EQ(judge.health().speed_of(kVictim), 0.75);
  }
  nodes[kVictim].processors->own = 3.8;
  run_for(10s);
  EXPECT_THAT(judge.health().slow, IsEmpty());
}

TEST_F(Judged, ASlowDiskTakesLoopsFromItsNodeOnlyIfTheyNeedIt) {
  const Health& health = judge.health();
  nodes[kVictim].disk_bytes_per_s = kRate / 10;
  run_for(2s);
  EXPECT_THAT(aside(), ElementsAre(kVictim));
  EXPECT_THAT(health.unfit(), IsEmpty());
  EXPECT_GT(health.speed_of(kVictim), 2.0 / 3);
  nodes[kVictim].processors = {3, 4, 0, 2, 4};
  run_for(2s);
  EXPECT_EQ(health.speed_of(kVictim), 0.5);

  for (const auto need : {&Measurements::workers_use_disk, &Measurements::disk_hangs}) {
    for (const bool is_needed : {true, false}) {
      nodes[kVictim].*need = is_needed;
      run_for(1s);
      EXPECT_THAT(health.unfit(), ElementsAre(kVictim));
    }
    nodes[kVictim].disk_bytes_per_s = kRate;
    run_for(10s);
    nodes[kVictim].disk_bytes_per_s = kRate / 10;
    run_for(2s);
    EXPECT_THAT(health.unfit(), IsEmpty());
  }
}

TEST_F(Judged, RatesThatAreInDoubtSetNoNodeAside) {
  nodes[kVictim].link_bytes_per_s = nodes[kVictim].disk_bytes_per_s = kRate / 100;
  nodes[kVictim].link_in_doubt = nodes[kVictim].disk_in_doubt = true;
  run_for(60s);
  EXPECT_EQ(changes(), 0);
}

TEST_F(Judged, OnlyALinkOrDiskThatIsStillShownToBeSlowMakesANodeFaulty) {
  nodes[kVictim].processors = {3, 4, 0, 0.4, 4};
  run_for(60s);
  EXPECT_THAT(aside(), ElementsAre(kVictim));
  EXPECT_FALSE(judge.is_faulty(kVictim));
  set_link(kVictim, 0.2);
  run_for(60s);
  EXPECT_TRUE(judge.is_faulty(kVictim));
  nodes[kVictim].link_in_doubt = true;
  run_for(8s);
  EXPECT_FALSE(judge.is_faulty(kVictim));
  nodes[kVictim].disk_hangs = nodes[kVictim].disk_in_doubt = true;
  run_for(60s);
  EXPECT_TRUE(judge.is_faulty(kVictim));
}

TEST_F(Judged, AQuotaCountsThoughTheCoresAreIdle) {
  nodes[kVictim].processors->quota = 0.4;
  nodes[NodeId{5}].processors->quota = 4;
  run_for(2s);
  EXPECT_THAT(judge.health().slow,
              ElementsAre(std::pair(kVictim, Slowness{Resource::kProcessors, 0.1})));
}

TEST_F(Judged, NodesThatShareALinkOrADiskShareItsVerdict) {
  for (const std::uint32_t k : {3, 4, 5}) nodes[NodeId{k}].machine = "shared";
  nodes[kVictim].disk_bytes_per_s = kRate / 100;
  run_for(10s);
  EXPECT_EQ(changes(), 0);

  nodes[kVictim].device = 1;
  run_for(2s);
  EXPECT_THAT(aside(), ElementsAre(kVictim));

  nodes.erase(NodeId{4});
  for (const std::uint32_t k : {3, 5}) set_link(NodeId{k}, 0.1);
  run_for(1s);
  EXPECT_THAT(aside(), ElementsAre(kVictim, NodeId{4}, NodeId{5}));
}

TEST_F(Judged, SlowDisksStaySlowWhileTheOthersAreIdle) {
  for (const std::uint32_t k : {0, 3, 6}) nodes[NodeId{k}].disk_bytes_per_s = kRate / 100;
  run_for(2s);
  for (const std::uint32_t k : {1, 2, 4, 5, 7}) nodes[NodeId{k}].disk_bytes_per_s.reset();
  run_for(60s);
  EXPECT_THAT(aside(), ElementsAre(NodeId{0}, NodeId{3}, NodeId{6}));
}

TEST_F(Judged, MostOfAClusterIsNeverSlow) {
  for (const NodeId node : members) {
    set_link(node, 0.1);
    run_for(1250ms);
    set_link(node, 1);
    EXPECT_LT(2 * judge.health().slow.size(), members.size());
  }
}

TEST_F(Judged, ANewJudgeGoesOnFromTheLastAndForgetsNodesThatLeave) {
  set_link(kVictim, 0.1);
  run_for(2s);
  const Health before = judge.health();
  judge = Judge(before, 2, judge.usual());
  run_for(20s);
  EXPECT_EQ(judge.health().version, before.version);
  EXPECT_EQ(judge.health().slow, before.slow);
  std::erase(members, kVictim);
  run_for(250ms);
  EXPECT_THAT(aside(), IsEmpty());
  EXPECT_EQ(judge.health().version.first, 2);
}

// Measures as a meter does, until the gauge is content.
void measure(Gauge& gauge, double rate, Duration latency = {}) {
  for (bool again = true; again;) {
    const auto bytes = static_cast<double>(gauge.bytes());
    const double seconds = bytes / rate + std::chrono::duration<double>(latency).count();
    again = gauge.add(bytes / seconds, Duration(static_cast<std::int64_t>(seconds * 1e9)), kRate);
  }
}

TEST(Gauge, TakesNoDelayForSlowness) {
  Gauge gauge;
  measure(gauge, kRate, 5ms);
  EXPECT_GT(gauge.rate(kRate), kRate / 3);
}

TEST(Gauge, DoubtsOneSlowTransfer) {
  Gauge gauge;
  EXPECT_TRUE(gauge.add(kRate / 100, 1s, kRate));
  EXPECT_EQ(gauge.rate(kRate), std::nullopt);
  measure(gauge, kRate);
  EXPECT_TRUE(gauge.add(kRate / 100, 1s, kRate));
  EXPECT_NEAR(gauge.rate(kRate).value_or(0), kRate, 1);
}

TEST(Gauge, IsInDoubtWhileItRestsOnATransferThatMostlyWaitedForACore) {
  Gauge gauge;
  for (const auto& [starved, in_doubt] :
       {std::pair(400ms, false), {600ms, true}, {0ms, true}, {0ms, false}}) {
    gauge.add(kRate / 100, 1s, kRate, starved);
    EXPECT_EQ(gauge.is_in_doubt(), in_doubt);
  }
}

TEST(Gauge, FindsSlownessAndRecoveryInOneGo) {
  Gauge gauge;
  for (int k = 0; k < 4; ++k) measure(gauge, kRate);
  measure(gauge, kRate / 10);
  EXPECT_NEAR(gauge.rate(kRate).value_or(0), kRate / 10, 1);
  measure(gauge, kRate);
  EXPECT_NEAR(gauge.rate(kRate).value_or(0), kRate, 1);
}

// Each node of a ring leads two groups, which its two neighbours hold too.
class Homes : public ::testing::Test {
 protected:
  Homes() {
    for (std::uint32_t k = 0; k < kNodes; ++k) {
      const NodeId next{(k + 1) % kNodes};
      const NodeId last{(k + kNodes - 1) % kNodes};
      members.push_back(NodeId{k});
      replicas.insert(replicas.end(), {{NodeId{k}, next, last}, {NodeId{k}, last, next}});
      leaders.insert(leaders.end(), 2, NodeId{k});
    }
  }

  std::vector<int> loads() const {
    const SpeedOf speed_of = [this](NodeId node) { return speeds.at(number(node)); };
    std::vector<int> counts(kNodes);
    for (const NodeId home : choose_homes(leaders, replicas, members, speed_of))
      ++counts.at(number(home));
    return counts;
  }

  static constexpr std::uint32_t kNodes = 5;
  std::vector<NodeId> members;
  std::vector<NodeId> leaders;
  std::vector<std::vector<NodeId>> replicas;
  std::vector<double> speeds = std::vector(kNodes, 1.0);
};

TEST_F(Homes, ShiftInProportionToSpeed) {
  EXPECT_THAT(loads(), ElementsAre(2, 2, 2, 2, 2));
  speeds[2] = 0.5;
  EXPECT_THAT(loads(), ElementsAre(2, 3, 1, 2, 2));
  for (const double speed : {0.3, 0.0}) {
    speeds[2] = speed;
    EXPECT_THAT(loads(), ElementsAre(2, 3, 0, 3, 2));
  }
}

TEST_F(Homes, StayWithANodeThatHasLostItsLeadsForItsDisk) {
  leaders[4] = NodeId{3};
  leaders[5] = NodeId{1};
  speeds[2] = 0.9;
  EXPECT_THAT(loads(), ElementsAre(2, 2, 2, 2, 2));
}

TEST_F(Homes, IncludeASlowNodeAgainWhenANeighbourFails) {
  speeds = {1, 0, 0.3, 1, 1};
  EXPECT_THAT(loads(), ElementsAre(3, 0, 1, 4, 2));
}

TEST_F(Homes, IncludeASlowNodeAgainWhenBothNeighboursFail) {
  speeds = {1, 0, 0.3, 0, 1};
  EXPECT_THAT(loads(), ElementsAre(4, 0, 2, 0, 4));
}

TEST_F(Homes, NeverIncludeANodeThatHasLostItsLeadsForNoKnownReason) {
  leaders[4] = NodeId{3};
  leaders[5] = NodeId{1};
  speeds[3] = 0.1;
  EXPECT_EQ(loads()[2], 0);
}

TEST_F(Homes, GoBeyondAGroupsReplicasIfNoneIsOfUse) {
  speeds = {0, 0, 0, 0, 1};
  EXPECT_THAT(loads(), ElementsAre(0, 0, 0, 0, 10));
}

}  // namespace
}  // namespace tarn::placement
