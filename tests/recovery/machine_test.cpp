// Short series of events, and what the machine makes of them.
#include "caller/recovery/machine.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

namespace tarn::recovery {
namespace {

using namespace std::chrono_literals;
using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::UnorderedElementsAre;

class Decisions : public ::testing::Test {
 protected:
  Decisions() { start(6); }

  void start(std::uint32_t count) {
    std::map<NodeId, std::string> members;
    for (std::uint32_t k = 0; k < count; ++k) members[NodeId{k}] = std::to_string(k);
    nodes.set_members(members);
    machine = std::make_unique<Machine>(nodes, lessons);
  }

  // Every node answers pings, and a check of the cluster finds it whole after `outage`.
  Action after(Cause cause, Duration lasted, std::uint32_t node = 0, Duration outage = {}) {
    now += lasted;
    const Duration patience = std::max<Duration>(3s, lessons.least_patience);
    Action action = machine->on(Setback{cause, {}, NodeId{node}, now - lasted, now, patience}, now);
    if (action.next == Next::kPing) action = machine->on(Pinged{}, now);
    if (action.next == Next::kCheckCluster) action = machine->on(ClusterChecked{}, now += outage);
    return action;
  }

  Action after_failed_start(std::uint32_t node) {
    nodes.set_unable(NodeId{node}, true);
    return after(Cause::kCannotStart, {}, node);
  }

  // How many tries, each lasting so long and meeting the next of `count` nodes, are made.
  std::uint32_t tries_made(Duration each, std::uint32_t count) {
    start(6);
    std::uint32_t tries = 1;
    while (after(Cause::kNodeSilent, each, tries % count).next == Next::kTry) ++tries;
    return tries;
  }

  NodeTable nodes;
  Lessons lessons;
  std::unique_ptr<Machine> machine;
  Time now;
};

TEST_F(Decisions, LapsedLocksAreTakenAnewAndTheWaitForThemIsNoDeadlock) {
  const auto after_conflict = [&](Duration lasted, bool has_lapsed_locks) {
    const Setback setback{
        .cause = Cause::kConflict, .is_exclusive = true, .has_lapsed_locks = has_lapsed_locks};
    return machine->on(setback, now += lasted).next;
  };
  EXPECT_EQ(after_conflict(1s, false), Next::kTry);
  EXPECT_EQ(after_conflict(40s, true), Next::kTryWithLocksAnew);
  EXPECT_EQ(after_conflict(1h, false), Next::kTry);
  EXPECT_EQ(after_conflict(30s, false), Next::kTryWithLocks);
}

TEST_F(Decisions, SilencesAreAwaitedLongerOnlyOnceTheyHaveProvedToBePauses) {
  const auto least_after_silence = [&](std::uint32_t node, bool is_same_worker) {
    nodes.note_silence(NodeId{node}, now);
    EXPECT_EQ(after(Cause::kNodeSilent, 20s, node).next, Next::kTry);
    is_same_worker ? nodes.note_false_alarm(NodeId{node}) : nodes.note_answer(NodeId{node});
    return lessons.forbearance.least_silence;
  };
  for (std::uint32_t node = 0; node < 5; ++node) EXPECT_EQ(least_after_silence(node, false), 0s);
  std::uint32_t turn = 0;
  for (const Duration least : {0ms, 500ms, 1000ms, 2000ms, 4000ms, 8000ms, 16000ms, 16000ms})
    EXPECT_EQ(least_after_silence(turn++ % 6, true), least);
}

TEST_F(Decisions, FullDisksAreLeftOutTogetherUnlessTheyAreHalfOfAll) {
  start(10);
  std::set full{NodeId{0}, NodeId{1}, NodeId{2}, NodeId{3}, NodeId{4}};
  nodes.note_full_disks(full, now);
  EXPECT_FALSE(nodes.is_suspect(NodeId{0}, now));
  full.erase(NodeId{4});
  nodes.note_full_disks(full, now);
  EXPECT_EQ(after(Cause::kCannotSpill, 1s, 9).next, Next::kTry);
  for (const NodeId node : full) EXPECT_TRUE(nodes.is_suspect(node, now));
}

TEST_F(Decisions, AFullDiskThatIsUsedForWantOfOtherNodesEndsNoLoop) {
  EXPECT_EQ(after(Cause::kCannotSpill, 1s).next, Next::kTry);
  for (std::uint32_t node = 1; node < 6; ++node) nodes.note_failed_call(NodeId{node}, now);
  EXPECT_EQ(after(Cause::kCannotSpill, 1s).next, Next::kTry);
  nodes.note_answer(NodeId{1});  // Too late for the try that is under way.
  EXPECT_EQ(after(Cause::kCannotSpill, 1s).next, Next::kTry);
}

TEST_F(Decisions, ANodeThatCannotStartAWorkerIsPassedOverUntilItHas) {
  EXPECT_EQ(after_failed_start(0).next, Next::kTry);
  nodes.note_answer(NodeId{0});
  EXPECT_TRUE(nodes.is_suspect(NodeId{0}, now + 24h));
  nodes.set_unable(NodeId{0}, false);
  EXPECT_FALSE(nodes.is_suspect(NodeId{0}, now));
}

// An open bug: it should be passed over until it shows that it can run a worker.
TEST_F(Decisions, ANodeWhoseWorkersKeepDyingIsExpectedToBeUsedAgainUnproven) {
  for (int tries = 0; tries < 2; ++tries)
    EXPECT_EQ(after(Cause::kWorkerFailed, 1s).next, Next::kTry);
  EXPECT_TRUE(nodes.is_suspect(NodeId{0}, now + 59s));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(nodes.is_suspect(NodeId{0}, now + 1h)), "is_suspect");
}

TEST_F(Decisions, ALoopFailsOnlyOnceEveryNodeHasFailedToStartAWorkerForIt) {
  start(3);
  nodes.set_unable(NodeId{2}, true);
  for (const std::uint32_t node : {0, 1}) EXPECT_EQ(after_failed_start(node).next, Next::kTry);
  EXPECT_THAT(nodes.unable(), ElementsAre(NodeId{0}, NodeId{1}));
  EXPECT_EQ(after_failed_start(2).next, Next::kFail);
  EXPECT_THAT(nodes.unable(), IsEmpty());
}

TEST_F(Decisions, TheWaitForANodeThatCanStartAWorkerEnds) {
  const Time began = now;
  while (now < began + 1h && after_failed_start(0).next == Next::kTry) now += 1s;
  EXPECT_EQ(now - began, kUsualWait);
}

TEST_F(Decisions, AProgramSaysWhyItKeepsStartingAgain) {
  const Setback killed{Cause::kWorkerKilled, {Code::kNoWorker, "a worker was killed"}};
  std::vector<int> said;
  for (int second = 0; second < 50; ++second, now += 1s) {
    Action action = machine->on(killed, now);
    if (action.next == Next::kCheckCluster) action = machine->on(ClusterChecked{}, now);
    if (action.is_long_wait) said.push_back(second);
  }
  EXPECT_THAT(said, ElementsAre(20, 40));
}

TEST_F(Decisions, AFullDiskThatCannotBeAvoidedEndsALoop) {
  int tries = 1;
  while (tries < 100 && after(Cause::kCannotSpill, 1s).next == Next::kTry) ++tries;
  EXPECT_EQ(tries, 32);
}

TEST_F(Decisions, DisksThatWereFullEarlierAreUsedRatherThanOneThatIsFullNow) {
  start(3);
  for (const std::uint32_t node : {1, 2}) nodes.note_full_disks({NodeId{node}}, now += 10s);
  for (int tries = 0; tries < 2; ++tries)
    EXPECT_EQ(after(Cause::kCannotSpill, 1s).next, Next::kTry);
  EXPECT_TRUE(nodes.is_suspect(NodeId{0}, now));
  EXPECT_FALSE(nodes.is_suspect(NodeId{1}, now));
  EXPECT_FALSE(nodes.is_suspect(NodeId{2}, now));
}

TEST_F(Decisions, AFullDiskIsUsedAgainOnceItIsFreedButOneThatFailedOtherwiseIsNot) {
  nodes.note_full_disks({NodeId{1}}, now);
  EXPECT_EQ(after(Cause::kCannotSpill, 1s, 2).next, Next::kTry);
  EXPECT_EQ(nodes.with_full_disks(now), std::vector{NodeId{1}});
  for (const std::uint32_t node : {1, 2}) nodes.note_room(NodeId{node});
  EXPECT_FALSE(nodes.is_suspect(NodeId{1}, now));
  EXPECT_TRUE(nodes.is_suspect(NodeId{2}, now));
}

TEST_F(Decisions, AFewDisksThatFillAndAreFreedInTurnDoNotMakeAStepTooLarge) {
  start(3);
  std::uint32_t tries = 0;
  for (; tries < 100 && after(Cause::kCannotSpill, 1s, tries % 3).next == Next::kTry; ++tries) {
    nodes.note_full_disks({NodeId{tries % 3}}, now);
    nodes.note_room(NodeId{tries % 3});
  }
  EXPECT_EQ(tries, 4U);
}

TEST_F(Decisions, AFullDiskCostsReadersTheirSnapshotsOnlyIfWaitingDoesNotHelp) {
  EXPECT_EQ(after(Cause::kNoSpace, 1s).next, Next::kTry);
  EXPECT_EQ(after(Cause::kNoSpace, 1s).readers, 1U);
  EXPECT_EQ(machine->on(SpaceSought{true}, now).next, Next::kTry);
  EXPECT_EQ(after(Cause::kNoSpace, 1s).readers, 4U);
  EXPECT_EQ(machine->on(SpaceSought{false}, now).next, Next::kFail);
}

TEST_F(Decisions, FaultsOfOneNodeOrOfTriesThatFailAtOnceEndALoopAfterAMinute) {
  EXPECT_EQ(tries_made(5s, 1), 13);
  EXPECT_EQ(tries_made(500ms, 4), 121);
}

TEST_F(Decisions, AProgramWaitsOutTheRestOfAnOutageOnWhichAWorkerHasGivenUp) {
  Setback outage{.cause = Cause::kOutage, .ended = now};
  EXPECT_EQ(machine->on(outage, now).next, Next::kFail);

  Machine patient(nodes, lessons, 600s);
  const ClusterChecked cut{{Code::kNoMajority, "cut"}};
  EXPECT_EQ(patient.on(outage, now).next, Next::kCheckCluster);
  EXPECT_EQ(patient.on(cut, now + 569s).next, Next::kCheckCluster);
  EXPECT_EQ(patient.on(cut, now + 570s).next, Next::kFail);

  outage.has_caller_waited = true;
  EXPECT_EQ(Machine(nodes, lessons, 600s).on(outage, now).next, Next::kFail);
}

TEST_F(Decisions, TheirCountStartsAgainAfterProgressButNotForEver) {
  EXPECT_EQ(tries_made(5s, 4), 1012);
  EXPECT_EQ(tries_made(1h, 1), 1008);
}

TEST_F(Decisions, NoLoopEndsWhileFaultsComeFromOutside) {
  for (int tries = 0; tries < 100'000; ++tries)
    ASSERT_EQ(after(tries % 20 == 0 ? Cause::kWorkerKilled : Cause::kNodeSilent, 500ms).next,
              Next::kTry);
}

TEST_F(Decisions, AnOutageThatWasAwaitedIsNotHeldAgainstTheLoop) {
  while (now < Time(1h)) ASSERT_EQ(after(Cause::kNodeSilent, 500ms, 0, 50s).next, Next::kTry);
}

TEST_F(Decisions, AnOutageIsReportedOnlyWhileItIsNews) {
  const Setback outage{.cause = Cause::kOutage, .status = {Code::kNoMajority}, .ended = now};
  EXPECT_EQ(machine->on(outage, now + 10ms).verdict.code, Code::kNoMajority);
  EXPECT_EQ(machine->on(outage, now + 3s).next, Next::kTry);
}

TEST_F(Decisions, PatienceGrowsOnlyIfATryHasUsedItUp) {
  for (int tries = 0; tries < 26; ++tries) after(Cause::kNodeSilent, 200ms);
  EXPECT_EQ(lessons.least_patience, 0s);
  after(Cause::kNodeSilent, 3s);
  EXPECT_EQ(lessons.least_patience, 6s);
}

TEST_F(Decisions, ALoopRunsThreeTimesAtMostForStaticsThatOthersChange) {
  EXPECT_EQ(after(Cause::kStaticsChanged, 1s).next, Next::kRunInTurn);
  EXPECT_EQ(after(Cause::kStaticsChanged, 1s).next, Next::kRunInTurn);
  EXPECT_EQ(after(Cause::kStaticsChanged, 1s).next, Next::kFail);
}

TEST_F(Decisions, ALaunchWithAFailureGoesOnForAsLongAsItWouldTakeToGetThereAgain) {
  const Round round{.is_running = true, .has_failure = true, .spent = 10s};
  EXPECT_EQ(machine->on(round, now).next, Next::kGoOn);
  EXPECT_EQ(machine->on(round, now + 12s).next, Next::kGoOn);
  EXPECT_EQ(machine->on(round, now + 13s).next, Next::kCutShort);
}

TEST_F(Decisions, AnIterationMayLastAsLongAsAllThatCameBeforeIt) {
  const auto next = [&](Duration before, Duration overrun) {
    return machine
        ->on(Round{.is_running = true,
                   .spent = before + overrun,
                   .overrun = overrun,
                   .longest_iteration = 4s},
             now)
        .next;
  };
  EXPECT_EQ(next(0s, 4s), Next::kGoOn);
  EXPECT_EQ(next(0s, 5s), Next::kCutShort);
  EXPECT_EQ(next(60s, 60s), Next::kGoOn);
  EXPECT_EQ(next(60s, 61s), Next::kCutShort);
}

// Node K answers from round K on, counting from 0.
class Outage : public Decisions {
 protected:
  std::vector<NodeId> back(std::vector<NodeId> suspects, std::uint32_t members) {
    start(members);
    for (const NodeId node : suspects) nodes.note_silence(node, now);
    for (Action action = machine->on(ChoosingHomes{}, now); action.next == Next::kPing; ++rounds) {
      std::erase_if(action.nodes, [&](NodeId node) { return number(node) <= rounds; });
      action = machine->on(Pinged{action.nodes}, now);
    }
    std::erase_if(suspects, [&](NodeId node) { return nodes.is_suspect(node, now); });
    return suspects;
  }

  std::uint32_t rounds = 0;
};

TEST_F(Outage, AFewSuspectsCostNoWait) {
  EXPECT_THAT(back({NodeId{0}, NodeId{1}}, 6), IsEmpty());
  EXPECT_EQ(rounds, 0);
}

TEST_F(Outage, NodesThatReturnOneAfterAnotherAreAllAwaited) {
  EXPECT_THAT(back({NodeId{0}, NodeId{1}, NodeId{2}}, 6),
              UnorderedElementsAre(NodeId{0}, NodeId{1}, NodeId{2}));
  EXPECT_EQ(rounds, 3);
}

TEST_F(Outage, ANodeThatStaysAwayIsNotAwaited) {
  EXPECT_THAT(back({NodeId{0}, NodeId{9}}, 3), ElementsAre(NodeId{0}));
  EXPECT_EQ(rounds, 2);
}

}  // namespace
}  // namespace tarn::recovery
