// Steps under drawn faults. Each must end, soon and for a true reason, and commit once at most.
#include <gtest/gtest.h>

#include "recovery/world.hpp"

namespace tarn::recovery {
namespace {

using namespace std::chrono_literals;
using enum Fault::Kind;

constexpr std::uint64_t kSeeds = 2000;

void for_each_seed(const std::function<void(Scenario, sim::Random&)>& check) {
  for (std::uint64_t seed = 0; seed < kSeeds && !::testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    sim::Random random(seed);
    check({.nodes = static_cast<std::uint32_t>(random.between(3, random.chance(0.1) ? 400 : 8)),
           .work = random.between(10ms, random.chance(0.5) ? 500ms : 8s)},
          random);
  }
}

// Adds faults of these kinds, about `gap` apart, and returns when the last is over.
Time add_storm(Scenario& scenario, sim::Random& random, const std::vector<Fault::Kind>& kinds,
               Duration gap, Duration longest) {
  const Time last(random.between(1s, 150s));
  Time calm;
  for (Time at; at < last; at += random.between(1ms, 2 * gap)) {
    const Fault::Kind kind = random.pick(kinds);
    const Time until = kind < kNodeDown ? at : at + random.between(1ms, longest);
    scenario.faults.push_back({kind, static_cast<NodeId>(random.below(scenario.nodes)), at, until});
    calm = std::max(calm, until);
  }
  return calm;
}

double seconds_in(Duration time) { return std::chrono::duration<double>(time).count(); }

TEST(Simulation, AStepOutlastsAnyStormOfPassingFaultsAndEndsSoonAfter) {
  std::set<Cause> causes;
  for_each_seed([&](Scenario scenario, sim::Random& random) {
    const Time calm = add_storm(scenario, random,
                                {kKill, kOthersCrash, kSnapshotLost, kRivalWrite, kLostCommit,
                                 kNodeDown, kWorkerPaused, kCutOff},
                                random.between(50ms, 3s), 5s);
    const Ending ending = simulate(scenario, random);
    EXPECT_TRUE(ending.status.ok() || ending.status.code == Code::kOutcomeUnknown)
        << ending.status.message;
    EXPECT_EQ(ending.commits, 1);
    // One whole try may be lost to what the storm did to its snapshot.
    EXPECT_LE(seconds_in(ending.at - calm), seconds_in(2 * scenario.work + 1s));
    EXPECT_LE(ending.tries, 10 + 11 * seconds_in(ending.at - Time()));
    causes.insert(ending.causes.begin(), ending.causes.end());
  });
  EXPECT_EQ(causes, (std::set{Cause::kFinal, Cause::kNodeSilent, Cause::kWorkerKilled,
                              Cause::kWorkersReplaced, Cause::kSnapshotLost, Cause::kConflict}));
}

TEST(Simulation, AStormDoesNotMakeTheNextFaultTakeLongerToFind) {
  for_each_seed([](Scenario scenario, sim::Random& random) {
    scenario.work = random.between(500ms, 2s);
    const Time calm = add_storm(scenario, random, {kKill, kNodeDown, kWorkerPaused}, 200ms, 700ms);
    scenario.faults.push_back({kCutOff, NodeId{}, calm});
    const Ending ending = simulate(scenario, random);
    EXPECT_TRUE(ending.status.ok()) << ending.status.message;
    EXPECT_LE(seconds_in(ending.at - calm), seconds_in(kUsualPatience + scenario.work + 1s));
  });
}

TEST(Simulation, AnOutagesErrorComesOnlyWhileItLasts) {
  int errors = 0;
  for_each_seed([&](Scenario scenario, sim::Random& random) {
    const Time whole(random.between(1s, 80s));
    scenario.faults = {{random.chance(0.5) ? kOutage : kSplit, {}, {}, whole}};
    scenario.has_other_thread = random.chance(0.5);
    const Ending ending = simulate(scenario, random);
    errors += ending.status.ok() ? 0 : 1;
    EXPECT_EQ(ending.commits, ending.status.ok() ? 1 : 0);
    EXPECT_TRUE(ending.status.ok() || whole > Time(30s)) << ending.status.message;
    EXPECT_LE(seconds_in(ending.at - whole),
              seconds_in(ending.status.ok() ? 2 * scenario.work + 1s : 1s))
        << ending.status.message;
  });
  EXPECT_GT(errors, 0);
}

TEST(Simulation, ALastingOutageOrSplitEndsAStepWithinTwoMinutes) {
  for_each_seed([](Scenario scenario, sim::Random& random) {
    scenario.faults = {{random.chance(0.5) ? kOutage : kSplit}};
    add_storm(scenario, random, {kKill, kNodeDown}, 1s, 5s);
    const Ending ending = simulate(scenario, random);
    EXPECT_EQ(ending.status.code, Code::kNoMajority);
    EXPECT_LE(seconds_in(ending.at - Time()), 120);
  });
}

TEST(Simulation, ABodyThatEndsOrStallsItsWorkersFailsItsLoop) {
  for_each_seed([](Scenario scenario, sim::Random& random) {
    const bool crashes = random.chance(0.5);
    scenario.body = crashes ? Body::kCrashes : Body::kStalls;
    const Time calm = add_storm(scenario, random, {kKill, kNodeDown, kOthersCrash}, 2s, 5s);
    const Ending ending = simulate(scenario, random);
    EXPECT_EQ(ending.status.code, crashes ? Code::kBodyFailed : Code::kNoMajority);
    EXPECT_LE(seconds_in(ending.at - calm), 62);
  });
}

TEST(Simulation, AFewBadDisksArePassedOverAndMoreFailTheStep) {
  for_each_seed([](Scenario scenario, sim::Random& random) {
    const std::size_t few = std::min<std::size_t>(3, (scenario.nodes - 1) / 2);
    const std::size_t bad = random.between(1, few + 2);
    for (std::uint32_t k = 0; k < bad; ++k) scenario.faults.push_back({kBadDisk, NodeId{k}});
    const Ending ending = simulate(scenario, random);
    EXPECT_EQ(ending.status.code, bad <= few ? Code::kOk : Code::kCannotSpill);
    EXPECT_LE(ending.most_passed_over, few);
  });
}

}  // namespace
}  // namespace tarn::recovery
