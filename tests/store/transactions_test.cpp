// Snapshots, locks and commits.
#include <numeric>
#include <thread>

#include "store/client/staging.hpp"
#include "store/fixture.hpp"

namespace tarn::store {
namespace {

using Kind = blocks::ElementOp::Kind;

constexpr GroupId kLeft{0};
constexpr GroupId kRight{4};

class Transactions : public StoreTest {
 protected:
  Transactions() : ann(found_and_connect()), bob(connect("bob")), array(create(ann, "a")) {
    EXPECT_THAT(run(ann, &Client::share, "a", kEverybody, Right::write), IsOk());
  }

  Caller found_and_connect() {
    found({0, 1, 2, 3});
    return connect();
  }

  Scope both() const { return {{array, {kLeft, kRight}}}; }
  Result<Snapshot> snapshot(const Caller& caller, std::optional<CallId> locks = {}) {
    return run(caller, &Client::snapshot, both(), blocks::HandleLengths{}, locks);
  }
  Commit setting_both(blocks::Bits value, const std::string& name = {}) {
    return patching(ann.client.begin(kLeft, name), array, {kLeft, kRight}, value);
  }
  Unchanged claim(const Snapshot& snapshot) const {
    Unchanged claim{snapshot.index};
    claim.blocks[array].add(0, 8);
    return claim;
  }
  void keep_adding(ArrayId target, GroupId group) {
    bob.client.element(group, op(Kind::kFetchAdd, target, group, 1),
                       [=, this](const Result<blocks::Bits>&) { keep_adding(target, group); });
  }

  Caller ann;
  Caller bob;
  ArrayId array;
};

TEST_F(Transactions, ACommitIsSeenWholeAndAHeldSnapshotStaysAsItWas) {
  ASSERT_THAT(fill(ann, array, kLeft, 5), IsOk());
  const Snapshot before = *snapshot(bob);
  ASSERT_THAT(run(ann, &Client::commit, setting_both(7)), IsOk());
  const Snapshot after = *snapshot(bob);
  ASSERT_THAT(fill(ann, array, kLeft, 9), IsOk());
  world.run_for(60s);
  EXPECT_THAT(read_at(bob, before, array, kLeft), Gives(5));
  EXPECT_THAT(read_at(bob, before, array, kRight), Gives(0));
  EXPECT_THAT(read_at(bob, after, array, kLeft), Gives(7));
  EXPECT_THAT(read_at(bob, after, array, kRight), Gives(7));
}

TEST_F(Transactions, ASnapshotThatIsNoLongerHeldIsLost) {
  ASSERT_THAT(fill(ann, array, kLeft, 5), IsOk());
  Snapshot old = *snapshot(bob);
  std::thread([&] { old.hold.reset(); }).join();
  ASSERT_THAT(fill(ann, array, kLeft, 9), IsOk());
  world.run_for(60s);
  EXPECT_EQ(read_at(bob, old, array, kLeft).code(), Code::kSnapshotLost);
}

TEST_F(Transactions, AnAnnouncedSnapshotOutlastsTenMinutesOfSilence) {
  ASSERT_THAT(fill(ann, array, kLeft, 5), IsOk());
  const Snapshot old = *snapshot(bob);
  bob.client.announce_snapshots();
  bob.tap.loses = [](const net::Request& request) {
    return request.method == blocks::Renew::kMethod;
  };
  ASSERT_THAT(fill(ann, array, kLeft, 9), IsOk());
  world.run_for(595s);
  EXPECT_THAT(read_at(bob, old, array, kLeft), Gives(5));
  world.run_for(10s);
  EXPECT_EQ(read_at(bob, old, array, kLeft).code(), Code::kSnapshotLost);
}

TEST_F(Transactions, ASnapshotIsNamedOnceAndThenRenewedByNumber) {
  ASSERT_THAT(fill(ann, array, kLeft, 5), IsOk());
  const Snapshot old = *snapshot(bob);
  world.run_for(2s);
  int named = 0;
  bool is_cut_off = false;
  bob.tap.loses = [&](const net::Request& request) {
    if (request.method != blocks::Renew::kMethod) return false;
    named += net::parse<blocks::Renew>(flatten(request.payload))->snapshots.empty() ? 0 : 1;
    return is_cut_off;
  };
  ASSERT_THAT(fill(ann, array, kLeft, 9), IsOk());
  world.run_for(700s);
  EXPECT_EQ(named, 0);
  is_cut_off = true;
  world.run_for(60s);
  is_cut_off = false;
  world.run_for(700s);
  EXPECT_GT(named, 0);
  EXPECT_THAT(read_at(bob, old, array, kLeft), Gives(5));
}

TEST_F(Transactions, NodesHearOfADroppedSnapshotThoughMessagesAreLost) {
  ASSERT_THAT(fill(ann, array, kLeft, 5), IsOk());
  Snapshot old = *snapshot(bob);
  bob.client.announce_snapshots();
  ASSERT_THAT(fill(ann, array, kLeft, 9), IsOk());
  bob.tap.loses = [](const net::Request& request) {
    return request.method == blocks::Renew::kMethod;
  };
  old.hold.reset();
  world.run_for(20s);
  bob.tap.loses = nullptr;
  world.run_for(2s);
  EXPECT_EQ(read_at(bob, old, array, kLeft).code(), Code::kSnapshotLost);
  const auto sent = bob.tap.sent[blocks::Renew::kMethod];
  world.run_for(20s);
  EXPECT_EQ(bob.tap.sent[blocks::Renew::kMethod], sent);
}

TEST_F(Transactions, AClientThatEndsLetsGoOfItsSnapshots) {
  ASSERT_THAT(fill(ann, array, kLeft, 5), IsOk());
  Snapshot old = *snapshot(bob);
  bob.client.announce_snapshots();
  old.hold.reset();
  ASSERT_THAT(run(bob, &Client::drain), IsOk());
  bob.process.crash();
  ASSERT_THAT(fill(ann, array, kLeft, 9), IsOk());
  world.run_for(5s);
  EXPECT_EQ(read_at(ann, old, array, kLeft).code(), Code::kSnapshotLost);
}

TEST_F(Transactions, AHoldMayOutliveItsClient) {
  Hold hold = run(bob, &Client::lock, both())->hold;
  bob.process.crash();
  hold.reset();
  EXPECT_THAT(add(ann, array, kRight, 1), Gives(0));
}

TEST_F(Transactions, ASnapshotTakesOneRoundUnlessOthersHaveWritten) {
  const auto rounds_of = [&](const Caller& caller) {
    caller.tap.sent.clear();
    const Snapshot taken = *snapshot(caller);
    EXPECT_THAT(read_at(caller, taken, array, kRight), Gives(*get(caller, array, kRight)));
    EXPECT_EQ(caller.tap.sent[blocks::Observe::kMethod], 0);
    return caller.tap.sent[blocks::Poll::kMethod];
  };
  const int one = rounds_of(ann);
  ASSERT_LE(one, first.members.size());
  ASSERT_THAT(run(ann, &Client::commit, setting_both(7)), IsOk());
  EXPECT_EQ(rounds_of(ann), one);
  EXPECT_EQ(rounds_of(bob), 2 * one);
  EXPECT_EQ(rounds_of(bob), one);
  ASSERT_THAT(add(bob, array, kRight, 1), IsOk());
  EXPECT_EQ(rounds_of(ann), 2 * one);
}

TEST_F(Transactions, AnOwnCommitDoesNotHideWritesMadeDuringTheRound) {
  ann.tap.lose_requests = {blocks::Resolve::kMethod};
  ASSERT_THAT(run(ann, &Client::commit, setting_both(7)), IsOk());
  ann.tap.lose_requests = {};
  world.run_for(600ms);
  // The left answers at once, and the right when it has resolved the commit, after Bob's writes.
  std::optional<Snapshot> taken;
  ann.client.snapshot(both(), {}, std::nullopt,
                      [&](const Result<Snapshot>& seen) { taken = *seen; });
  world.run_for(20ms);
  ASSERT_THAT(add(bob, array, kLeft, 1), Gives(7));
  blocks::ElementOp beside = op(Kind::kWrite, array, kRight, 1);
  ++beside.block;
  ASSERT_THAT(run(bob, &Client::element, kRight, beside), IsOk());
  ASSERT_FALSE(taken);
  ASSERT_TRUE(world.run_until([&] { return taken.has_value(); }, 400ms));
  EXPECT_THAT(read_at(ann, taken.value_or(Snapshot{}), array, kLeft), Gives(8));
}

TEST_F(Transactions, APollDoesNotBelieveADeposedLeader) {
  const std::vector<NodeId>& replicas = first.groups[number(kLeft)];
  const Scope scope{{array, {kLeft}}};
  ASSERT_THAT(run(ann, &Client::snapshot, scope, blocks::HandleLengths{}, std::nullopt), IsOk());
  world.node(replicas[0])->pause();
  for (const NodeId node : replicas) {
    if (node != replicas[0]) world.network().cut(sim::site_of(node), sim::site_of(replicas[0]));
  }
  ASSERT_THAT(add(bob, array, kLeft, 5), IsOk());
  world.node(replicas[0])->resume();
  // Only the old leader hears the poll.
  ann.tap.loses = [&](const net::Request& request) {
    return request.method == blocks::Poll::kMethod && request.to.node != replicas[0];
  };
  const auto taken = run(ann, &Client::snapshot, scope, blocks::HandleLengths{}, std::nullopt);
  ASSERT_THAT(taken, IsOk());
  EXPECT_THAT(read_at(ann, *taken, array, kLeft), Gives(5));
}

TEST_F(Transactions, APollDoesNotWaitForASilentFollower) {
  world.node(first.groups[number(kLeft)][1])->pause();
  const Scope scope{{array, {kLeft}}};
  ASSERT_THAT(run(ann, &Client::snapshot, scope, blocks::HandleLengths{}, std::nullopt), IsOk());
  EXPECT_EQ(ann.tap.sent[blocks::Observe::kMethod], 0);
}

TEST_F(Transactions, SnapshotsThatBeginTogetherShareOnePoll) {
  ASSERT_THAT(run(ann, &Client::commit, setting_both(7)), IsOk());
  ASSERT_THAT(snapshot(ann), IsOk());
  const int one = std::exchange(ann.tap.sent[blocks::Poll::kMethod], 0);
  std::vector<std::pair<GroupId, Result<Snapshot>>> taken;
  for (const GroupId group : {kLeft, kRight, kLeft, kRight}) {
    ann.client.snapshot({{array, {group}}}, {}, std::nullopt,
                        [&, group](Result<Snapshot> got) { taken.emplace_back(group, got); });
  }
  world.run_for(1s);
  EXPECT_EQ(ann.tap.sent[blocks::Poll::kMethod], one);
  ASSERT_EQ(taken.size(), 4);
  for (const auto& [group, got] : taken) {
    ASSERT_THAT(got, IsOk());
    EXPECT_EQ(got->index.size(), 1);
    EXPECT_THAT(read_at(ann, *got, array, group), Gives(7));
  }
}

TEST_F(Transactions, ASharedPollIsNotHeldUpByAnotherAskersGroup) {
  // It stays prepared, as its decision is lost.
  bob.tap.lose_requests = {blocks::Decide::kMethod};
  bob.client.commit(patching(bob.client.begin(kRight), array, {kLeft}, 7), [](const auto&) {});
  world.run_for(100ms);
  std::set<GroupId> answered;
  for (std::uint32_t k = 0; k < first.groups.size(); ++k) {
    ann.client.snapshot({{array, {GroupId{k}}}}, {}, std::nullopt,
                        [&, k](const Result<Snapshot>&) { answered.insert(GroupId{k}); });
  }
  world.run_for(300ms);
  EXPECT_EQ(answered.size(), first.groups.size() - 1);
  EXPECT_FALSE(answered.contains(kLeft));
}

TEST_F(Transactions, ASnapshotDoesNotStarve) {
  for (int writer = 0; writer < 32; ++writer) keep_adding(array, writer % 2 == 0 ? kLeft : kRight);
  world.run_for(100ms);
  // Now and then the writers pause together, and one needs no lock.
  for (int taken = 0; taken < 10; ++taken) ASSERT_THAT(snapshot(ann), IsOk());
  EXPECT_GT(ann.tap.sent[blocks::Lock::kMethod], 0);
  EXPECT_THAT(add(ann, array, kLeft, 0), IsOk());
}

TEST_F(Transactions, ASnapshotDoesNotWaitForAnothersLocks) {
  const ArrayId busy = create(ann, "busy");
  const auto locks = run(bob, &Client::lock, both());
  for (int writer = 0; writer < 32; ++writer) keep_adding(busy, kLeft);
  Scope scope = both();
  scope[busy] = {kLeft};
  EXPECT_THAT(run(ann, &Client::snapshot, scope, blocks::HandleLengths{}, std::nullopt), IsOk());
}

TEST_F(Transactions, ReadsGoToTheNearNodeAndRoundASilentOne) {
  ASSERT_THAT(fill(ann, array, kLeft, 5), IsOk());
  const Snapshot taken = *snapshot(bob);
  const std::vector<NodeId>& replicas = first.groups[number(kLeft)];
  const Caller worker = connect("ann", replicas[2]);
  world.run_for(1s);
  world.network().isolate(sim::site_of(replicas[0]));
  EXPECT_THAT(read_at(worker, taken, array, kLeft), Gives(5));
  EXPECT_EQ(worker.tap.sent[blocks::Read::kMethod], 1);
  for (int read = 0; read < 3; ++read) EXPECT_THAT(read_at(bob, taken, array, kLeft), Gives(5));
  EXPECT_EQ(bob.tap.sent[blocks::Read::kMethod], 3 + 1);
}

TEST_F(Transactions, AChangedReadRefusesTheWholeCommit) {
  Commit commit = setting_both(7);
  commit.reads = claim(*snapshot(ann));
  EXPECT_THAT(run(ann, &Client::validate, commit.reads), IsOk());
  ASSERT_THAT(add(bob, array, kRight, 1), IsOk());
  EXPECT_EQ(run(ann, &Client::validate, commit.reads).code(), Code::kConflict);
  EXPECT_EQ(run(ann, &Client::commit, commit).code(), Code::kConflict);
  EXPECT_THAT(get(bob, array, kLeft), Gives(0));
  EXPECT_THAT(get(bob, array, kRight), Gives(1));
}

TEST_F(Transactions, OwnBlindPatchesAreNoChangeButWhatTheyCoverIs) {
  for (const bool bob_writes : {false, true}) {
    Unchanged claimed = claim(*snapshot(ann));
    for (const blocks::Bits value : {1, 2}) {
      Commit blind = setting_both(value);
      blind.reads.own = claimed.own;
      claimed.own.push_back(blind.transaction.id);
      ASSERT_THAT(run(ann, &Client::commit, blind), IsOk());
      if (bob_writes && value == 1) {
        ASSERT_THAT(add(bob, array, kRight, 1), IsOk());
      }
    }
    EXPECT_EQ(run(ann, &Client::validate, claimed).code(),
              bob_writes ? Code::kConflict : Code::kOk);
  }
}

TEST_F(Transactions, ANameIsAppliedOnceAndCanBeRuledOut) {
  EXPECT_FALSE(run(ann, &Client::ask_step, "cycle 1")->is_saved);
  EXPECT_THAT(run(ann, &Client::commit, setting_both(1, "cycle 1")), IsOk());
  EXPECT_TRUE(run(ann, &Client::ask_step, "cycle 1")->is_saved);
  EXPECT_EQ(run(ann, &Client::commit, setting_both(2, "cycle 1")).code(), Code::kExists);
  EXPECT_THAT(run(ann, &Client::settle, "cycle 2"), Gives(false));
  EXPECT_EQ(run(ann, &Client::commit, setting_both(3, "cycle 2")).code(), Code::kRuledOut);
  EXPECT_THAT(get(bob, array, kRight), Gives(1));
}

TEST_F(Transactions, ANamedStepsUnknownOutcomeCarriesItsOwnId) {
  ann.tap.lose_requests = {catalog::Change::kMethod};
  Commit commit = setting_both(8, "cycle 1");
  const Status lost = run(ann, &Client::commit, std::move(commit)).status();
  ASSERT_EQ(lost.code, Code::kOutcomeUnknown);
  EXPECT_NE(call_in(lost), "cycle 1");
  EXPECT_THAT(run(ann, &Client::settle, call_in(lost)), Gives(false));
}

TEST_F(Transactions, ACommitStandsThoughItsCallerNeverResolvesIt) {
  ann.tap.lose_requests = {blocks::Resolve::kMethod};
  ASSERT_THAT(run(ann, &Client::commit, setting_both(7)), IsOk());
  ann.process.crash();
  EXPECT_THAT(get(bob, array, kRight), Gives(7));
}

TEST_F(Transactions, ANamedStepIsWholeOrAbsentThoughItsCallerDies) {
  ann.tap.lose_requests = {blocks::Resolve::kMethod};
  ASSERT_THAT(run(ann, &Client::commit, setting_both(7, "job/1")), IsOk());
  world.run_for(40s);
  ann.tap.lose_requests.insert(catalog::Change::kMethod);
  EXPECT_EQ(run(ann, &Client::commit, setting_both(8, "job/2")).code(), Code::kOutcomeUnknown);
  ann.process.crash();
  for (const GroupId group : {kLeft, kRight}) EXPECT_THAT(get(bob, array, group), Gives(7));
  EXPECT_FALSE(run(connect("ann"), &Client::ask_step, "job/2")->is_saved);
}

TEST_F(Transactions, ALostDecisionIsAnUnknownOutcome) {
  ann.tap.lose_replies = {blocks::Decide::kMethod};
  const Status applied = run(ann, &Client::commit, setting_both(7)).status();
  ann.tap.lose_requests = std::exchange(ann.tap.lose_replies, {});
  const Status lost = run(ann, &Client::commit, setting_both(8)).status();
  ASSERT_EQ(applied.code, Code::kOutcomeUnknown);
  ASSERT_EQ(lost.code, Code::kOutcomeUnknown);
  EXPECT_THAT(run(ann, &Client::settle, call_in(applied)), Gives(true));
  EXPECT_THAT(run(ann, &Client::settle, call_in(lost)), Gives(false));
  EXPECT_THAT(get(bob, array, kRight), Gives(7));
}

TEST_F(Transactions, ALostPrepareIsNeverApplied) {
  ann.tap.lose_replies = {blocks::Prepare::kMethod};
  EXPECT_EQ(run(ann, &Client::commit, setting_both(7)).code(), Code::kNoMajority);
  EXPECT_THAT(get(bob, array, kRight), Gives(0));
}

TEST_F(Transactions, ACommitThatAnotherAbortsIsBusy) {
  std::optional<Code> outcome;
  ann.tap.lose_requests = {blocks::Decide::kMethod};
  ann.client.commit(setting_both(7), [&](const Result<Nothing>& done) { outcome = done.code(); });
  world.run_for(100ms);
  ann.process.pause();
  EXPECT_THAT(add(bob, array, kRight, 1), Gives(0));
  ann.tap.lose_requests = {};
  ann.process.resume();
  world.run_for(2s);
  EXPECT_EQ(outcome, Code::kBusy);
}

TEST_F(Transactions, ALockHolderOutlastsAChainedCommitThatItBlocks) {
  const Snapshot seen = *snapshot(bob);
  const Locks locks = *run(ann, &Client::lock, both());
  // Bob's read is prepared on the left, where it stops Ann. Her lock stops him on the right.
  Commit chained = patching(bob.client.begin(kRight), array, {kRight}, 1);
  chained.reads.since[kLeft] = seen.index.at(kLeft);
  chained.reads.blocks[array].add(number(kLeft));
  chained.reads.own = {bob.client.begin(kRight).id};
  bob.client.commit(
      chained, [](const Result<Nothing>& committed) { EXPECT_EQ(committed.code(), Code::kBusy); });
  world.run_for(2ms);
  // He is a little late in giving way.
  world.after(2900ms, [&] { bob.process.pause(); });
  world.after(3800ms, [&] { bob.process.resume(); });
  Commit locked = setting_both(2);
  locked.locks = locks.id;
  EXPECT_THAT(run(ann, &Client::commit, locked), IsOk());
}

TEST_F(Transactions, LocksStopOthersWritesButNotTheHolders) {
  Locks locks = *run(ann, &Client::lock, both());
  std::optional<blocks::Bits> seen;
  bob.client.element(kRight, op(Kind::kFetchAdd, array, kRight, 1),
                     [&](const Result<blocks::Bits>& before) { seen = *before; });
  const Commit alone = patching(bob.client.begin(kLeft), array, {kLeft}, 3);
  EXPECT_EQ(run(bob, &Client::commit, alone).code(), Code::kBusy);
  world.run_for(60s);
  Commit commit = setting_both(7);
  commit.locks = locks.id;
  commit.reads = claim(*snapshot(ann, locks.id));
  EXPECT_THAT(run(ann, &Client::commit, commit), IsOk());
  EXPECT_EQ(seen, std::nullopt);
  locks.hold.reset();
  EXPECT_THAT(run(ann, &Client::drain), IsOk());
  world.run_for(100ms);
  EXPECT_EQ(seen, 7);
}

TEST_F(Transactions, LockersOfDifferentPartsDoNotDeadlock) {
  const ArrayId other = create(ann, "other");
  const std::vector<Scope> scopes{{{array, {kLeft, kRight}}, {other, {kRight}}},
                                  {{array, {kRight, kLeft}}, {other, {GroupId{6}, kRight}}},
                                  {{array, {GroupId{7}, kRight}}}};
  int holders = 0;
  int served = 0;
  for (std::size_t turn = 0; turn < 12; ++turn) {
    const Caller caller = connect();
    caller.client.lock(scopes[turn % scopes.size()], [&, caller](const Result<Locks>& locks) {
      EXPECT_THAT(locks, IsOk());
      EXPECT_EQ(++holders, 1);
      caller.process.after(10ms, [&, locks] {
        --holders;
        ++served;
      });
    });
  }
  EXPECT_TRUE(world.run_until([&] { return served == 12; }, 60s));
}

TEST_F(Transactions, ALockerThatLostItsGateDoesNotDeadlockWithTheNext) {
  const GroupId gate{static_cast<std::uint32_t>(number(array) % first.groups.size())};
  const std::vector<NodeId>& gatekeepers = first.groups[number(gate)];
  const GroupId other{6};
  ASSERT_FALSE(std::ranges::is_permutation(first.groups[number(other)], gatekeepers));
  ASSERT_NE(gate, kRight);
  const Scope scope{{array, {other, kRight}}};
  int served = 0;
  const auto count = [&](const Result<Locks>& locks) { served += locks.ok() ? 1 : 0; };
  // Ann gets the gate and one group. The gate hears no renewals, and Bob gets it and the other.
  ann.tap.loses = [&](const net::Request& request) {
    if (request.method == blocks::Renew::kMethod)
      return std::ranges::count(gatekeepers, request.to.node) > 0;
    if (request.method != blocks::Lock::kMethod) return false;
    return net::parse<blocks::Lock>(flatten(request.payload))->group != other &&
           ann.tap.sent[blocks::Lock::kMethod] > 1;
  };
  ann.client.lock(scope, count);
  world.run_for(100ms);
  bob.client.lock(scope, count);
  ASSERT_TRUE(world.run_until([&] { return bob.tap.sent[blocks::Lock::kMethod] == 3; }, kDeadline));
  world.run_for(100ms);
  ann.tap.loses = nullptr;
  EXPECT_TRUE(world.run_until([&] { return served == 2; }, 60s));
}

blocks::ArrayWrites counting_patch(ArrayId array, const codec::BlockShape& shape,
                                   std::size_t writes) {
  blocks::Patch patch{std::vector<std::uint32_t>(writes), std::vector<blocks::Bits>(writes)};
  std::iota(patch.values.begin(), patch.values.end(), 1);
  return {array, shape, {}, {{0, std::move(patch)}}};
}

TEST_F(Transactions, LongWritesAreStagedInOrder) {
  constexpr std::size_t kWrites = 500'000;
  Commit commit{ann.client.begin(kLeft)};
  const auto staged = run(bob, &Client::stage, commit.transaction.id, kLeft,
                          std::vector{counting_patch(array, kShape, kWrites)});
  ASSERT_THAT(staged, IsOk());
  EXPECT_GT(staged->logged_batches, 1);
  commit.staged[kLeft] = *staged;
  EXPECT_THAT(run(ann, &Client::commit, commit), IsOk());
  EXPECT_THAT(get(bob, array, kLeft), Gives(kWrites));
}

TEST(Staging, BatchesFitAndKeepEveryWrite) {
  constexpr std::size_t kBatchBytes = 1000;
  std::vector writes{counting_patch(ArrayId{1}, {}, 700), counting_patch(ArrayId{2}, {}, 3)};
  writes[0].replaced.resize(50);
  std::size_t replaced = 0;
  std::map<ArrayId, std::vector<blocks::Bits>> values;
  for (const Batch& batch : split_writes(writes, kBatchBytes)) {
    EXPECT_LE(size_of(wire::encode(batch)), kBatchBytes);
    for (const blocks::ArrayWrites& part : batch) {
      replaced += part.replaced.size();
      for (const auto& [block, patch] : part.patched) {
        std::ranges::copy(patch.values, std::back_inserter(values[part.array]));
      }
    }
  }
  EXPECT_EQ(replaced, 50);
  for (const auto& part : writes) EXPECT_EQ(values[part.array], part.patched[0].second.values);
}

}  // namespace
}  // namespace tarn::store
