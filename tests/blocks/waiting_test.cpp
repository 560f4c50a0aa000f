// Requests that meet locks and prepared transactions, whose callers may be dead.
#include "blocks/service_fixture.hpp"

namespace tarn::blocks {
namespace {

using namespace std::chrono_literals;
using Waiting = ServiceTest;

TEST_F(Waiting, RequestsGoOnWhenTheResolveIsApplied) {
  ask(Prepare{kOther, part(call(1), patching(0, 42))});
  const auto element = send(get(kOther, 0));
  const auto observation = send(Observe{kOther, {kArray}});
  const auto validation = send(Validate{kOther, claim(0, 0)});
  EXPECT_EQ(ask(get(kOther, 1)), 0U);
  world.run_for(100ms);
  EXPECT_FALSE(*element || *observation || *validation);

  ask(Resolve{kOther, call(1), true});
  world.run_for(10 * world.network().latency);
  ASSERT_TRUE(*element && *observation && *validation);
  EXPECT_EQ(*wait(element), 42U);
  EXPECT_GT(wait(observation)->changed, 0U);
  EXPECT_EQ(wait(validation).code(), Code::kConflict);
}

TEST_F(Waiting, APrepareGivesUpAndMayBeSentAgain) {
  ask(Prepare{kHome, part(call(2), patching(0, 1))});
  const Prepare second{kHome, part(call(1), patching(0, 2))};
  EXPECT_EQ(code_of(second), Code::kBusy);
  const auto again = send(second);
  ask(Resolve{kHome, call(2), false});
  EXPECT_TRUE(wait(again).ok());
}

TEST_F(Waiting, OfTwoPreparesThatBlockEachOtherOneGivesWay) {
  ask(Prepare{kHome, part(call(1), patching(0, 1))});
  ask(Prepare{kOther, part(call(2), patching(0, 2))});
  const auto lower = send(Prepare{kOther, part(call(1), patching(0, 1))});
  EXPECT_EQ(code_of(Prepare{kHome, part(call(2), patching(0, 2))}), Code::kGaveWay);
  ask(Resolve{kOther, call(2), false});
  EXPECT_TRUE(wait(lower).ok());
}

TEST_F(Waiting, APrepareGivesWayToALock) {
  ask(Lock{kHome, call(2), 0, {kArray}});
  EXPECT_EQ(code_of(Prepare{kHome, part(call(1), patching(0, 1))}), Code::kGaveWay);
}

TEST_F(Waiting, OverlappingTransactionsDoNotStarveAnObserver) {
  ask(Prepare{kHome, part(call(1), patching(1, 1))});
  const auto observation = send(Observe{kHome, {kArray}});
  world.run_for(100ms);
  const auto later = send(Prepare{kHome, part(call(2), patching(2, 1))});
  world.run_for(100ms);
  ask(Resolve{kHome, call(1), true});
  EXPECT_TRUE(wait(later).ok());
  EXPECT_TRUE(observation->has_value());
}

TEST_F(Waiting, LocksAndWritesAreServedOldestFirst) {
  leases.calls = {call(1), call(2), call(3)};
  ask(Lock{kHome, call(1), 0, {kArray}});
  const auto second = send(Lock{kHome, call(2), 0, {kArray}});
  world.run_for(100ms);
  const auto write = send(put(call(1, 8), 0, 7));
  world.run_for(100ms);
  const auto third = send(Lock{kHome, call(3), 0, {kArray}});
  world.run_for(20s);

  // The waiting write doesn't hold up the lock's holder.
  Part holders = part(call(4), patching(0, 5));
  holders.locks = call(1);
  ask(Prepare{kHome, holders});
  EXPECT_TRUE(ask(Decide{kHome, call(4), 0, true}));
  ask(Unlock{kHome, call(1)});
  EXPECT_TRUE(wait(second).ok());
  EXPECT_EQ(ask(get(kHome, 0)), 5U);
  EXPECT_FALSE(*write || *third);

  ask(Unlock{kHome, call(2)});
  EXPECT_TRUE(wait(third).ok());
  EXPECT_EQ(ask(get(kHome, 0)), 7U);
}

TEST_F(Waiting, UnlockingEndsAWait) {
  leases.calls = {call(1), call(2)};
  ask(Lock{kHome, call(1), 0, {kArray}});
  const auto waiting = send(Lock{kHome, call(2), 0, {kArray}});
  world.run_for(100ms);
  ask(Unlock{kHome, call(2)});
  EXPECT_EQ(wait(waiting).code(), Code::kConflict);
}

TEST_F(Waiting, ALeasedLockSurvivesAFailoverAndALapsedOneDoesNot) {
  leases.calls = {call(1)};
  ask(Lock{kHome, call(1), 0, {kArray}});
  const auto write = send(put(call(1, 8), 0, 7));
  crash(0);
  world.run_for(30s);
  EXPECT_FALSE(*write);
  leases = {};
  EXPECT_TRUE(wait(write).ok());
}

TEST_F(Waiting, ALockLastsWhileAnyReplicaHearsItsCaller) {
  leases.calls = {call(1)};
  ask(Lock{kHome, call(1), 0, {kArray}});
  for (const NodeId deaf : {NodeId{0}, NodeId{1}})
    world.network().cut(client.site(), sim::site_of(deaf));
  world.run_for(20s);
  world.network().heal();
  const auto write = send(put(call(1, 8), 0, 7));
  world.run_for(2s);
  EXPECT_FALSE(*write);

  world.node(NodeId{2})->pause();
  leases = {};
  world.run_for(6s);
  EXPECT_TRUE(*write);
}

TEST_F(Waiting, ADeadCallerHoldsOthersUpForFourSecondsAndOneMoreBesideASilentReplica) {
  const auto expect_release_within = [&](Duration limit, const auto& request) {
    const auto write = send(request);
    world.run_for(2s);
    EXPECT_FALSE(*write);
    leases = {};
    world.run_for(limit);
    EXPECT_TRUE(*write && (*write)->ok());
  };
  leases.calls = {call(1)};
  ask(Prepare{kHome, part(call(1), patching(0, 42))});
  expect_release_within(4s, put(call(1, 8), 0, 7));
  leases.calls = {call(2)};
  ask(Lock{kHome, call(2), 0, {kArray}});
  expect_release_within(4s, put(call(2, 8), 0, 7));
  leases.calls = {call(3)};
  ask(Lock{kHome, call(3), 0, {kArray}});
  world.node(NodeId{2})->pause();
  expect_release_within(5s, put(call(3, 8), 0, 7));
}

TEST_F(Waiting, ADeadCallersPrepareIsAborted) {
  ask(Prepare{kOther, part(call(1), patching(0, 42))});
  EXPECT_EQ(ask(get(kOther, 0)), 0U);
  EXPECT_FALSE(ask(Decide{kHome, call(1), 0, true, {}, {kOther}}));
}

TEST_F(Waiting, ADeadCallersCommitIsFinished) {
  ask(Prepare{kHome, part(call(1), patching(0, 41))});
  ask(Prepare{kOther, part(call(1), patching(1, 42))});
  EXPECT_TRUE(ask(Decide{kHome, call(1), 0, true, {}, {kOther}}));
  crash(0);
  EXPECT_EQ(ask(get(kOther, 1)), 42U);
  EXPECT_EQ(ask(get(kHome, 0)), 41U);
}

TEST_F(Waiting, ALiveCallersPrepareIsAbortedOnlyIfItIsInTheWay) {
  leases.calls = {call(1), call(2)};
  ask(Prepare{kOther, part(call(1), patching(1, 1))});
  ask(Prepare{kOther, part(call(2), patching(2, 2))});
  EXPECT_EQ(ask(get(kOther, 1)), 0U);
  world.run_for(30s);
  EXPECT_FALSE(ask(Decide{kHome, call(1), 0, true, {}, {kOther}}));
  EXPECT_TRUE(ask(Decide{kHome, call(2), 0, true, {}, {kOther}}));
  EXPECT_EQ(ask(get(kOther, 2)), 2U);
}

class LittleRoom : public ServiceTest {
 protected:
  LittleRoom() { options.max_waiters = 2; }
};

TEST_F(LittleRoom, WritesBehindALockLeaveRoomForReads) {
  leases.calls = {call(1), call(2)};
  ask(Prepare{kHome, part(call(2), patching(0, 5))});
  ask(Lock{kHome, call(1), 0, {kArray}});
  send(put(call(1, 8), 1, 7));
  send(put(call(2, 8), 1, 7));
  world.run_for(100ms);
  EXPECT_EQ(code_of(put(call(3, 8), 1, 7)), Code::kBusy);
  const auto element = send(get(kHome, 0));
  world.run_for(100ms);
  ask(Decide{kHome, call(2), 0, true});
  EXPECT_TRUE(wait(element).ok());
}

}  // namespace
}  // namespace tarn::blocks
