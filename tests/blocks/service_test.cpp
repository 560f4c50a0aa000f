// Reading, writing and collecting, through the service.
#include "blocks/service_fixture.hpp"

namespace tarn::blocks {
namespace {

using namespace std::chrono_literals;
using Serving = ServiceTest;

SnapshotLease lease_of(ArrayId array, LogIndex at) {
  SnapshotLease lease{.index = {{kHome, at}}};
  lease.arrays.add(number(array));
  return lease;
}

TEST_F(Serving, ElementsComeFromBlobsAndPatches) {
  EXPECT_EQ(ask(get(kHome, 0, 3)), 0U);
  replace(call(1), 0, counting_from(100));
  EXPECT_EQ(ask(get(kHome, 0, 3)), 103U);
  EXPECT_EQ(ask(add(call(2), 0, 5)), 100U);
  EXPECT_EQ(ask(get(kHome, 0)), 105U);
}

TEST_F(Serving, IncrementsCountOnceThroughLossDuplicatesAndAFailover) {
  replace(call(1, 8), 0, counting_from(0));
  world.network().loss = 0.1;
  world.network().duplication = 0.3;
  std::vector<Pending<Bits>> replies;
  for (std::uint64_t sequence = 1; sequence <= 200; ++sequence) {
    replies.push_back(send(add(call(sequence), 0, 1)));
    world.run_for(1ms);
    if (sequence == 100) crash(0);
  }
  std::set<Bits> seen;
  for (const auto& pending : replies) {
    const auto reply = wait(pending);
    ASSERT_TRUE(reply.ok()) << reply.status().message;
    seen.insert(*reply);
  }
  EXPECT_EQ(seen.size(), 200U);
  EXPECT_EQ(ask(get(kHome, 0)), 200U);
}

TEST_F(Serving, AFollowerNamesTheLeader) {
  EXPECT_EQ(leader_in(ask_node(2, get(kOther, 0)).status()), NodeId{1});
}

TEST_F(Serving, AMinorityAnswersNothing) {
  crash(1);
  crash(2);
  const Status status = wait(send(get(kHome, 0))).status();
  EXPECT_EQ(status.code, Code::kNoMajority);
  EXPECT_NE(status.message.find("node 1 and node 2"), std::string::npos) << status.message;
}

TEST_F(Serving, ASnapshotLastsAsLongAsItsLease) {
  replace(call(1), 0, counting_from(100));
  ask(Element{kHome, call(2), 0, {ElementOp::Kind::kWrite, kSecondArray, kShape}});
  world.run_for(60s);
  const LogIndex at = ask(Observe{kHome, {kArray}}).changed;
  leases.snapshots = {lease_of(kArray, at)};
  replace(call(3), 0, counting_from(200));
  replace(call(4), 0, counting_from(300));
  world.run_for(60s);
  for (std::uint32_t node = 0; node < 3; ++node) {
    const auto values = read(node, at, 0);
    ASSERT_TRUE(values.ok());
    EXPECT_EQ(*values, counting_from(100));
    EXPECT_EQ(blobs_on(node), 2U);
  }

  leases = {};
  world.run_for(10s);
  for (std::uint32_t node = 0; node < 3; ++node) {
    EXPECT_EQ(read(node, at, 0).code(), Code::kSnapshotLost);
    EXPECT_EQ(blobs_on(node), 1U);
  }
}

TEST_F(Serving, ALeasedSnapshotOutlastsCheckpointsAndARestartOfAllNodes) {
  replace(call(1), 0, counting_from(100));
  ask(put(call(2), 0, 100));
  const LogIndex at = ask(Observe{kHome, {kArray}}).changed;
  leases.snapshots = {lease_of(kArray, at)};
  world.run_for(1s);
  replace(call(3), 0, counting_from(200));
  for (std::uint64_t sequence = 4; sequence < 2000; ++sequence)
    ask(put(call(sequence), 1, sequence));
  for (int restart = 0; restart < 3; ++restart) {
    for (std::uint32_t node = 0; node < 3; ++node) crash(node);
    world.run_for(20s);
    for (std::uint32_t node = 0; node < 3; ++node) start(node);
    world.run_for(60s);
  }
  for (std::uint32_t node = 0; node < 3; ++node) {
    const auto values = read(node, at, 0);
    ASSERT_TRUE(values.ok()) << values.status().message;
    EXPECT_EQ(*values, counting_from(100));
  }
}

TEST_F(Serving, OnlyABackupReadsADroppedArrayAndOnlyUntilItEnds) {
  replace(call(1), 0, counting_from(100));
  const LogIndex at = ask(Observe{kHome, {kArray}}).changed;
  sim::Process& backup = world.start_client("");
  const auto lease = [&](std::vector<SnapshotLease> snapshots) {
    const Renew renew{.snapshots = std::move(snapshots), .holder = 1, .is_backup = true};
    for (const NodeId node : replicas_of(kHome)) backup.send(net::request({node}, renew));
    world.run_for(10s);
  };
  lease({lease_of(kArray, at)});
  replace(call(2), 0, counting_from(200));
  replace(call(3), 1, counting_from(300));
  net::call(*world.node(NodeId{1}), {NodeId{0}}, DropArray{kHome, kArray}, {},
            [](const Result<Nothing>&) {});
  world.run_for(60s);
  for (std::uint32_t node = 0; node < 3; ++node) {
    const auto values = read(node, at, 0, true);
    ASSERT_TRUE(values.ok()) << values.status().message;
    EXPECT_EQ(*values, counting_from(100));
    EXPECT_EQ(*read(node, at, 1, true), Values{});
    EXPECT_EQ(read(node, at, 0).code(), Code::kNotFound);
    EXPECT_EQ(read(node, at + 1, 0, true).code(), Code::kSnapshotLost);
    EXPECT_EQ(blobs_on(node), 1);
  }
  lease({});
  for (std::uint32_t node = 0; node < 3; ++node) {
    EXPECT_EQ(read(node, at, 0, true).code(), Code::kSnapshotLost);
    EXPECT_EQ(blobs_on(node), 0);
  }
}

TEST_F(Serving, QueuedReadsOutlastAFoldThatDeletesTheirBlob) {
  replace(call(1), 0, counting_from(100));
  world.run_for(3s);
  for (std::uint32_t offset = 0; offset < options.fold_after; ++offset)
    ask(put(call(2 + offset), 0, 100 + offset, offset));
  const Read read{kHome, ask(Observe{kHome, {kArray}}).changed, kArray, {{0}}};
  world.node(NodeId{2})->slow_down(200ms);
  std::map<Code, int> outcomes;
  for (int sent = 0; sent < 1000; ++sent) {
    net::call(client, {NodeId{2}}, read, {.timeout = 60s},
              [&](const Result<Read::Reply>& reply) { ++outcomes[reply.code()]; });
  }
  world.run_for(61s);
  EXPECT_EQ(outcomes, (std::map<Code, int>{{Code::kOk, 1000}}));
}

// A restart begins an era, whose first entry lies far beyond the last.
TEST_F(Serving, AnUnleasedVersionHasItsGraceAcrossAnEra) {
  replace(call(1), 0, counting_from(100));
  const LogIndex at = ask(Observe{kHome, {kArray}}).changed;
  options.grace = 200;
  for (std::uint32_t node = 0; node < 3; ++node) {
    crash(node);
    start(node);
    world.run_for(10s);
    if (node == 1) replace(call(2), 0, counting_from(200));
  }
  crash(0);
  start(0);
  world.run_for(10s);
  const LogIndex before = ask(Observe{kHome, {kArray}}).applied;
  ask(put(call(3), 1, 1));
  ASSERT_GT(ask(Observe{kHome, {kArray}}).applied - before, options.grace_entries);
  world.run_for(2s);
  const auto values = read(1, at, 0);
  ASSERT_TRUE(values.ok()) << values.status().message;
  EXPECT_EQ(*values, counting_from(100));
}

// It would count as incomplete, and hold up every move, for as long as the lease lasted.
TEST_F(Serving, AReplicaDoesNotWaitForAnOldBlobThatItsPeersHaveDeleted) {
  crash(2);
  replace(call(1), 0, counting_from(100));
  const LogIndex at = ask(Observe{kHome, {kArray}}).changed;
  replace(call(2), 0, counting_from(200));
  world.run_for(10s);
  leases.snapshots = {lease_of(kArray, at)};
  start(2);
  world.run_for(20s);
  EXPECT_EQ(nodes[2]->blobs.missing(kHome), 0U);
}

TEST_F(Serving, ARestartedReplicaNeverGivesAnotherVersion) {
  replace(call(1), 0, counting_from(100));
  const LogIndex old = ask(Observe{kHome, {kArray}}).changed;
  crash(2);
  replace(call(2), 0, counting_from(200));
  for (std::uint64_t sequence = 3; sequence < 200; ++sequence)
    ask(put(call(sequence), 1, sequence));
  world.run_for(10s);
  start(2);
  const bool answered = read(2, 0, 0).ok();
  EXPECT_EQ(answered, nodes[2]->host->caught_up(kHome));
  world.run_for(10s);

  EXPECT_EQ(read(2, old, 0).code(), Code::kSnapshotLost);
  const auto values = read(2, ask(Observe{kHome, {kArray}}).changed, 0);
  ASSERT_TRUE(values.ok());
  EXPECT_EQ(*values, counting_from(200));
  EXPECT_EQ(blobs_on(2), 1U);
}

TEST_F(Serving, AHeldVersionIsNotSentAgain) {
  replace(call(1), 0, counting_from(100));
  const LogIndex at = ask(Observe{kHome, {kArray}}).changed;
  const auto reply = ask(Read{kHome, at, kArray, {{0, call(1)}, {0, call(2)}, {9}}});
  ASSERT_EQ(reply.size(), 3U);
  EXPECT_TRUE(reply[0].encoded.empty());
  EXPECT_FALSE(reply[1].encoded.empty());
  EXPECT_EQ(reply[2].stamp, Stamp{});
  EXPECT_EQ(ask_node(1, Read{kHome, at + 1000, kArray, {{0}}}).code(), Code::kNotLeader);
}

TEST_F(Serving, ALargePatchIsFolded) {
  replace(call(1), 0, counting_from(100));
  Values expected = counting_from(100);
  for (std::uint32_t offset = 0; offset < 10; ++offset) {
    ask(put(call(offset + 2), 0, expected.at(offset) = offset, offset));
  }
  const LogIndex at = ask(Observe{kHome, {kArray}}).changed;
  world.run_for(10s);
  EXPECT_EQ(ask(Observe{kHome, {kArray}}).changed, at);
  EXPECT_LT(ask(Read{kHome, at, kArray, {{0}}}).at(0).patch.offsets.size(), options.fold_after);
  const auto values = read(1, at, 0);
  ASSERT_TRUE(values.ok());
  EXPECT_EQ(*values, expected);
  EXPECT_EQ(blobs_on(1), 1U);
}

TEST_F(Serving, UploadsAreDeletedOnlyOnceTheirTransactionIsRuledOut) {
  leases.calls = {call(1)};
  upload({call(1)}, counting_from(100));
  upload({call(2)}, counting_from(200));
  upload({call(3)}, counting_from(300));
  ask(Stage{kHome, call(3), 0, replacing(2, {call(3)})});
  world.run_for(60s);
  for (std::uint32_t node = 0; node < 3; ++node) EXPECT_EQ(blobs_on(node), 1U);
  EXPECT_EQ(code_of(CommitAlone{kHome, part(call(2), replacing(1, {call(2)}))}), Code::kConflict);
  ask(CommitAlone{kHome, part(call(1), replacing(0, {call(1)}))});
  EXPECT_EQ(ask(get(kHome, 0)), 100U);
}

TEST_F(Serving, OnlyANodeDropsAnArray) {
  replace(call(1), 0, counting_from(100));
  const DropArray drop{kHome, kArray};
  EXPECT_EQ(code_of(drop), Code::kDenied);
  ASSERT_TRUE(
      world
          .await([&](auto done) { net::call(*world.node(NodeId{1}), {NodeId{0}}, drop, {}, done); })
          .ok());
  EXPECT_EQ(code_of(get(kHome, 0)), Code::kNotFound);
  EXPECT_EQ(code_of(Observe{kHome, {kArray}}), Code::kNotFound);
  EXPECT_EQ(read(0, 0, 0).code(), Code::kNotFound);
  world.run_for(2s);
  EXPECT_EQ(blobs_on(2), 0U);
}

TEST_F(Serving, NamesArePrivateToEachUser) {
  ask(CommitAlone{kHome, part(call(1), patching(0, 1)), "cycle 1"});
  EXPECT_EQ(ask(WasApplied{kHome, "cycle 1"}).use, NameUse::kApplied);
  sim::Process& stranger = world.start_client("stranger");
  const auto applied = world.await<NameRecord>([&](auto done) {
    net::call(stranger, {NodeId{0}}, WasApplied{kHome, "cycle 1"}, {}, done);
  });
  ASSERT_TRUE(applied.ok());
  EXPECT_EQ(applied->use, NameUse::kFree);
}

class ShortHours : public ServiceTest {
 protected:
  ShortHours() { options.ticks_per_hour = 2; }
};

TEST_F(ShortHours, IdleSessionsExpire) {
  ask(add(call(1), 0, 1));
  world.run_for(24s);
  EXPECT_TRUE(ask(Settle{kHome, call(1)}));
  world.run_for(60s);
  EXPECT_EQ(code_of(add(call(1), 0, 1)), Code::kExpired);
}

}  // namespace
}  // namespace tarn::blocks
