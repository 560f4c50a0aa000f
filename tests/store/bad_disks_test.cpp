// Disks that are full or hung stop neither reads, nor removals, nor repair.
#include "store/catalog/placement.hpp"
#include "store/catalog/topology.hpp"
#include "store/fixture.hpp"

namespace tarn::store {
namespace {

constexpr GroupId kDamagedGroup{0};
constexpr std::uint64_t kMiB = 1 << 20;

class BadDisks : public StoreTest {
 protected:
  void begin(const std::vector<int>& machines) {
    found(machines);
    admin.emplace(connect(""));
    user.emplace(connect());
    array = create(*user, "a");
    replicas = first.groups[number(kDamagedGroup)];
  }
  void fill_every_group() {
    for (std::uint32_t group = 0; group < first.groups.size(); ++group)
      ASSERT_THAT(fill(*user, array, GroupId{group}, 7), IsOk());
    world.run_for(1s);
  }
  // With under 16 MiB, it takes no blob.
  void leave_room(NodeId node, std::uint64_t bytes) {
    disk(node).set_capacity(disk(node).bytes_stored() + bytes);
    world.run_for(1s);
  }
  // The node's reads of blobs never end, while its other work goes on.
  void hang(NodeId node) {
    world.run_for(1s);
    const auto snapshot = run(*admin, &Client::snapshot, Scope{{array, {kDamagedGroup}}},
                              blocks::HandleLengths{}, std::nullopt);
    world.node(node)->slow_down(1000h);
    const blocks::Read read{kDamagedGroup, snapshot->index.at(kDamagedGroup), array, {{0}}};
    for (int slot = 0; slot < 3; ++slot)
      net::call(admin->process, {node}, read, {}, [](const Result<blocks::Read::Reply>&) {});
    world.run_for(20ms);
    world.node(node)->slow_down({});
    disk(node).report_wait(storage::kHungAfter);
  }
  bool holds_data(NodeId node) {
    EXPECT_THAT(run(*admin, &Client::refresh_map), IsOk());
    return std::ranges::any_of(admin->client.map().groups, [&](const std::vector<NodeId>& holders) {
      return catalog::contains(holders, node);
    });
  }
  // Writes every element of a block singly.
  Status scatter(BlockNumber block) {
    Commit commit{user->client.begin(kDamagedGroup)};
    blocks::Patch patch;
    for (std::uint32_t offset = 0; offset < kShape.elements(); ++offset)
      patch.offsets.push_back(offset);
    patch.values.assign(patch.offsets.size(), 1);
    commit.staged[kDamagedGroup].writes.push_back({array, kShape, {}, {{block, patch}}});
    return run(*user, &Client::commit, std::move(commit)).status();
  }

  std::optional<Caller> admin;
  std::optional<Caller> user;
  ArrayId array{};
  std::vector<NodeId> replicas;
};

TEST_F(BadDisks, AFarReadDoesNotWaitForASlowReplicaOrGoOnAskingIt) {
  begin({0, 1, 2});
  fill_every_group();
  for (const NodeId slow : replicas) {
    const Caller reader = connect();
    const auto snapshot = run(reader, &Client::snapshot, Scope{{array, {kDamagedGroup}}},
                              blocks::HandleLengths{}, std::nullopt);
    world.node(slow)->slow_down(20s);
    const Duration began = world.now();
    for (int k = 0; k < 20; ++k)
      ASSERT_THAT(read_at(reader, *snapshot, array, kDamagedGroup), Gives(7));
    EXPECT_LT(world.now() - began, 500ms);
    EXPECT_LE(reader.tap.sent[blocks::Read::kMethod], 21);
    world.node(slow)->slow_down({});
    world.run_for(30s);
  }
}

TEST_F(BadDisks, PatchesThatCannotBeFoldedAreRefusedOnceTwoAreFull) {
  begin({0, 1, 2});
  leave_room(replicas[1], 12 * kMiB);
  for (const BlockNumber block : {0, 1}) EXPECT_THAT(scatter(block), IsOk());
  world.run_for(2s);
  leave_room(replicas[2], 12 * kMiB);
  EXPECT_THAT(scatter(2), IsOk());
  EXPECT_EQ(scatter(3).code, Code::kNoSpace);
  disk(replicas[2]).unlimit_capacity();
  world.run_for(1s);
  EXPECT_THAT(scatter(3), IsOk());
}

TEST_F(BadDisks, ANodeWhoseLogHasNoRoomStopsNothingAndReturnsWithRoom) {
  begin({0, 1, 2});
  const NodeId full = replicas[0];
  leave_room(full, 0);
  for (BlockNumber block = 1; block <= 40; ++block) ASSERT_THAT(scatter(block), IsOk());
  ASSERT_THAT(fill(*user, array, kDamagedGroup, 7), IsOk());
  ASSERT_EQ(servers.at(full)->status().log_health.code, Code::kNoSpace);
  disk(full).unlimit_capacity();
  world.run_for(10s);
  EXPECT_THAT(servers.at(full)->status().log_health, IsOk());
  crash(replicas[1]);
  EXPECT_THAT(add(*user, array, kDamagedGroup, 1), Gives(7));
}

TEST_F(BadDisks, AProgramThatKeepsTryingToWriteCannotUseUpTheLastRoom) {
  begin({0, 1, 2});
  fill_every_group();
  for (const NodeId node : replicas) leave_room(node, 3 * kMiB);
  for (int attempt = 0; attempt < 1500; ++attempt)
    ASSERT_EQ(add(*user, array, kDamagedGroup, 1).code(), Code::kNoSpace);
  for (const NodeId node : replicas) crash(node);
  for (const NodeId node : replicas) start_node(node);
  EXPECT_THAT(get(*user, array, kDamagedGroup), Gives(7));
  EXPECT_THAT(run(*user, &Client::remove, std::string("a")), Gives(true));
}

TEST_F(BadDisks, ANodeThatIsAboutToStopFreesReplacedBlocksAndAbandonedUploads) {
  begin({0, 1, 2});
  const Caller killed = connect();
  const Transaction transaction = killed.client.begin(kDamagedGroup);
  ASSERT_THAT(run(killed, &Client::upload, kDamagedGroup, BlobId{transaction.id, 0},
                  storage::Blob::of(Buffer::copy_of("x")), storage::Sequel::kNone),
              IsOk());
  for (const blocks::Bits value : {1, 2, 3})
    ASSERT_THAT(fill(*user, array, kDamagedGroup, value), IsOk());
  killed.process.pause();
  world.run_for(1s);
  for (int round = 0; round < 5; ++round) {
    for (const auto& [node, server] : servers) server->tidy();
    world.run_for(200ms);
  }
  for (const NodeId node : replicas) crash(node);
  for (const NodeId node : replicas) {
    start_node(node);
    EXPECT_EQ(servers.at(node)->status().blobs.blobs_held, 1);
  }
  EXPECT_THAT(get(*user, array, kDamagedGroup), Gives(3));
}

TEST_F(BadDisks, RepairTurnsAwayFromAFullNode) {
  begin({0, 1, 2, 3, 4, 5});
  fill_every_group();
  leave_room(NodeId{1}, 12 * kMiB);
  crash(NodeId{4});
  world.run_for(4 * kRepairAfter);
  EXPECT_FALSE(holds_data(NodeId{4}));
  EXPECT_THAT(admin->client.map().moves, testing::IsEmpty());
}

TEST_F(BadDisks, ADeadNodeIsReplacedThoughAFullOneLacksBlocks) {
  begin({0, 1, 2});
  leave_room(NodeId{2}, 12 * kMiB);
  fill_every_group();
  crash(NodeId{0});
  ASSERT_THAT(run(*admin, &Client::change_members, start_new_node(3), NodeId{0}), IsOk());
  world.run_for(60s);
  EXPECT_FALSE(holds_data(NodeId{0}));
  EXPECT_THAT(fill(connect(), array, kDamagedGroup, 8), IsOk());
}

TEST_F(BadDisks, AHungDiskHoldsUpNoReadAndItsNodeIsReplaced) {
  begin({0, 1, 2, 3});
  fill_every_group();
  hang(replicas[0]);
  const Duration began = world.now();
  EXPECT_THAT(get(*user, array, kDamagedGroup), Gives(7));
  EXPECT_LT(world.now() - began, 1s);
  EXPECT_FALSE(servers.at(replicas[0])->status().log_health.ok());
  world.run_for(4 * kRepairAfter);
  EXPECT_FALSE(holds_data(replicas[0]));
}

TEST_F(BadDisks, ACopyFromAPeerDoesNotWaitForAHungDisk) {
  begin({0, 1, 2});
  leave_room(replicas[0], 12 * kMiB);
  ASSERT_THAT(fill(*user, array, kDamagedGroup, 7), IsOk());
  hang(replicas[1]);
  const Duration began = world.now();
  const auto snapshot = run(*user, &Client::snapshot, Scope{{array, {kDamagedGroup}}},
                            blocks::HandleLengths{}, std::optional<CallId>());
  for (int read = 0; read < 4; ++read)
    EXPECT_THAT(read_at(*user, *snapshot, array, kDamagedGroup), Gives(7));
  EXPECT_LT(world.now() - began, 2s);
}

}  // namespace
}  // namespace tarn::store
