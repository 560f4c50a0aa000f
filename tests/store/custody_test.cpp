// Blocks stay on two voters, and a node that lacks its own says so.
#include "store/blocks/lost_blocks.hpp"
#include "store/blocks/router.hpp"
#include "store/catalog/placement.hpp"
#include "store/catalog/topology.hpp"
#include "store/fixture.hpp"

namespace tarn::store {
namespace {

using testing::IsEmpty;

constexpr GroupId kKeptGroup{0};

class Custody : public StoreTest {
 protected:
  void begin(const std::vector<int>& machines) {
    found(machines);
    admin.emplace(connect(""));
    user.emplace(connect());
    array = create(*user, "a");
    replicas = first.groups[number(kKeptGroup)];
  }

  bool is_up(NodeId node) { return servers.at(node)->status().incomplete.empty(); }
  void await_up(NodeId node) {
    ASSERT_TRUE(world.run_until([&] { return is_up(node); }, 60s));
  }
  void replace_disk(NodeId node) {
    crash(node);
    disk(node).wipe();
    start_node(node);
  }
  // The node's log stays whole.
  void lose_blobs(NodeId node) {
    crash(node);
    ASSERT_THAT(disk(node).remove("blobs.index"), IsOk());
    start_node(node);
  }
  // There is still room for the log.
  void refuse_blobs(NodeId node) { disk(node).set_capacity(disk(node).bytes_stored() + (8 << 20)); }

  // Uploads a block that is `value` throughout, and gives the commit that would name it.
  Commit upload(blocks::Bits value) {
    Commit commit{user->client.begin(kKeptGroup)};
    const BlobId blob{commit.transaction.id, 0};
    const std::vector<blocks::Bits> values(kShape.elements(), value);
    const Buffer encoded = codec::encode(kShape, std::as_bytes(std::span(values)));
    EXPECT_THAT(run(*user, &Client::upload, kKeptGroup, blob, storage::Blob::of(encoded),
                    storage::Sequel::kNone),
                IsOk());
    commit.staged[kKeptGroup].writes.push_back({array, kShape, {{number(kKeptGroup), blob}}});
    return commit;
  }

  Result<blocks::GiveUpLost::Reply> give_up(const Caller& caller) {
    blocks::Router router(
        caller.process, [this](GroupId) { return replicas; }, kDeadline);
    return world.await<blocks::GiveUpLost::Reply>(
        [&](auto done) { router.call(blocks::GiveUpLost{kKeptGroup}, done); });
  }
  // Only the last replica is left with any blobs.
  std::uint64_t lose_two_and_give_up() {
    crash(replicas[1]);
    EXPECT_THAT(disk(replicas[1]).remove("blobs.index"), IsOk());
    lose_blobs(replicas[0]);
    start_node(replicas[1]);
    disk(replicas[2]).unlimit_capacity();
    world.run_for(20s);
    EXPECT_EQ(get(*user, array, kKeptGroup).code(), Code::kCorrupt);
    EXPECT_FALSE(is_up(replicas[0]));
    auto reply = give_up(*admin);
    EXPECT_THAT(reply, IsOk());
    if (!reply.ok()) return {};
    EXPECT_THAT(reply->hindrance, IsOk());
    return reply->blocks[array];
  }

  std::optional<Caller> admin;
  std::optional<Caller> user;
  ArrayId array{};
  std::vector<NodeId> replicas;
};

TEST_F(Custody, DisksAreReplacedInTurnAsSoonAsEachNodeIsUp) {
  begin({0, 1, 2});
  ASSERT_THAT(fill(*user, array, kKeptGroup, 7), IsOk());
  for (const NodeId node : replicas) {
    replace_disk(node);
    await_up(node);
  }
  EXPECT_THAT(get(connect(), array, kKeptGroup), Gives(7));
}

TEST_F(Custody, ANodeThatCannotCopyItsBlocksIsNotUp) {
  begin({0, 1, 2});
  ASSERT_THAT(fill(*user, array, kKeptGroup, 7), IsOk());
  refuse_blobs(replicas[2]);
  replace_disk(replicas[2]);
  world.run_for(20s);
  EXPECT_THAT(servers.at(replicas[2])->status().incomplete, testing::ElementsAre(kKeptGroup));
  disk(replicas[2]).unlimit_capacity();
  await_up(replicas[2]);
}

TEST_F(Custody, AnEmptiedNodeThatJoinedLaterIsNotUpBeforeItKnowsItsGroups) {
  begin({0, 1, 2});
  ASSERT_THAT(fill(*user, array, kKeptGroup, 7), IsOk());
  const catalog::Member heir = start_new_node(3);
  ASSERT_THAT(run(*admin, &Client::change_members, heir, replicas[2]), IsOk());
  world.run_for(30s);
  replace_disk(heir.id);
  await_up(heir.id);
  EXPECT_EQ(servers.at(heir.id)->status().blobs.blobs_held, 1);
}

// A leader may have counted the lost copy already, and be about to name the upload in its log.
TEST_F(Custody, AnEmptiedNodeIsNotUpBeforeItHoldsUploadsThatAwaitTheirCommit) {
  begin({0, 1, 2});
  upload(7);
  world.run_for(1s);
  replace_disk(replicas[2]);
  await_up(replicas[2]);
  EXPECT_EQ(servers.at(replicas[2])->status().blobs.blobs_held, 1);
}

TEST_F(Custody, ACommitCopiesAnUploadThatHasLostAHolder) {
  begin({0, 1, 2});
  Commit commit = upload(7);
  world.run_for(1s);
  for (const NodeId node : {replicas[1], replicas[2]}) {
    refuse_blobs(node);
    replace_disk(node);
    world.run_for(3s);
  }
  for (const NodeId node : replicas) disk(node).unlimit_capacity();
  const auto others = [&](std::uint64_t blobs::NodeStatus::*count) {
    return servers.at(replicas[1])->status().blobs.*count +
           servers.at(replicas[2])->status().blobs.*count;
  };
  ASSERT_EQ(others(&blobs::NodeStatus::blobs_held), 0);
  ASSERT_THAT(run(*user, &Client::commit, std::move(commit)), IsOk());
  // It was the commit that made the copy, and no repair.
  ASSERT_EQ(others(&blobs::NodeStatus::blobs_copied_in), 0);
  EXPECT_GE(others(&blobs::NodeStatus::blobs_held), 1);
  replace_disk(replicas[0]);
  EXPECT_THAT(get(*user, array, kKeptGroup), Gives(7));
}

TEST_F(Custody, ACommitWhoseUploadIsGoneWritesNothing) {
  begin({0, 1, 2});
  ASSERT_THAT(fill(*user, array, kKeptGroup, 6), IsOk());
  world.run_for(1s);
  std::map<NodeId, sim::Disk::Image> before;
  for (const NodeId node : replicas) before[node] = disk(node).image();
  Commit commit = upload(7);
  world.run_for(1s);
  // They keep their logs, and the block's earlier blob.
  for (const NodeId node : replicas) {
    crash(node);
    sim::Disk::Image image = disk(node).image();
    image.at("blobs.index") = before.at(node).at("blobs.index");
    disk(node).restore(image);
  }
  for (const NodeId node : replicas) start_node(node);
  for (const NodeId node : replicas) await_up(node);
  EXPECT_EQ(run(*user, &Client::commit, std::move(commit)).code(), Code::kConflict);
  EXPECT_THAT(get(*user, array, kKeptGroup), Gives(6));
  for (const NodeId node : replicas) EXPECT_EQ(servers.at(node)->status().blobs.blobs_held, 1);
}

TEST_F(Custody, AnEmptiedVoterThatARedirectedMoveLeftBehindAwaitsItsBlocks) {
  begin({0, 1, 2, 3});
  ASSERT_THAT(fill(*user, array, kKeptGroup, 7), IsOk());
  const server::Server& leader = *servers.at(replicas[0]);
  const auto voters = [&] { return servers.at(replicas[0])->host().members(kKeptGroup).voters; };
  const catalog::Member spare = start_new_node(5);
  ASSERT_THAT(run(*admin, &Client::change_members, spare, replicas[2]), IsOk());
  ASSERT_TRUE(world.run_until([&] { return voters().size() == 4; }, 60s));
  const NodeId stray = voters().back();
  // The move turns to the node that is left, and can't end.
  for (const NodeId node : {NodeId{3}, spare.id}) refuse_blobs(node);
  ASSERT_THAT(run(*admin, &Client::change_members, std::nullopt, stray), IsOk());
  ASSERT_TRUE(world.run_until(
      [&] { return !catalog::contains(catalog::holders_of(leader.map(), kKeptGroup), stray); },
      60s));
  replace_disk(stray);
  world.run_for(5s);
  ASSERT_THAT(voters(), testing::Contains(stray));
  EXPECT_THAT(servers.at(stray)->status().incomplete, testing::Contains(kKeptGroup));
  disk(stray).unlimit_capacity();
  await_up(stray);
}

TEST_F(Custody, AnUploadThatANewReplicaMissedSurvivesTheMoveAndOneMoreLoss) {
  begin({0, 1, 2});
  const catalog::Member heir = start_new_node(3);
  const auto members = [&] { return servers.at(replicas[0])->host().members(kKeptGroup); };
  ASSERT_THAT(run(*admin, &Client::change_members, heir, replicas[2]), IsOk());
  // It has looked for uploads, and is about to be promoted.
  ASSERT_TRUE(world.run_until([&] { return members().voters.size() == 4; }, 60s));
  refuse_blobs(replicas[1]);
  Commit commit = upload(7);
  disk(replicas[1]).unlimit_capacity();
  ASSERT_TRUE(
      world.run_until([&] { return !catalog::contains(members().voters, replicas[2]); }, 60s));
  ASSERT_THAT(run(*user, &Client::commit, std::move(commit)), IsOk());
  lose_blobs(replicas[2]);  // The catalog may still need its vote.
  replace_disk(replicas[0]);
  EXPECT_THAT(get(*user, array, kKeptGroup), Gives(7));
}

TEST_F(Custody, ALostBlockDoesNotGoBackToAnEarlierVersion) {
  begin({0, 1, 2});
  ASSERT_THAT(fill(*user, array, kKeptGroup, 6), IsOk());
  world.run_for(1s);
  refuse_blobs(replicas[2]);
  for (const blocks::Bits value : {7, 8})
    ASSERT_THAT(fill(*user, array, kKeptGroup, value), IsOk());
  world.run_for(20s);
  crash(replicas[2]);
  start_node(replicas[2]);
  EXPECT_EQ(give_up(*user).code(), Code::kDenied);
  EXPECT_EQ(lose_two_and_give_up(), 1);
  EXPECT_EQ(get(*user, array, kKeptGroup).code(), Code::kCorrupt);
  for (const NodeId node : replicas) await_up(node);
}

TEST_F(Custody, ABlockWhoseFirstWriteIsLostDoesNotGoBackToZeros) {
  begin({0, 1, 2});
  refuse_blobs(replicas[2]);
  ASSERT_THAT(fill(*user, array, kKeptGroup, 7), IsOk());
  EXPECT_EQ(lose_two_and_give_up(), 1);
  EXPECT_EQ(get(*user, array, kKeptGroup).code(), Code::kCorrupt);
}

TEST_F(Custody, ABlockThatIsDamagedEverywhereIsReportedAndStaysUnreadable) {
  begin({0, 1, 2});
  ASSERT_THAT(fill(*user, array, kKeptGroup, 6), IsOk());
  world.run_for(1s);
  for (const NodeId node : replicas) {
    const auto file = disk(node).open("blobs.data", {});
    ASSERT_THAT((*file)->write(0, std::vector<std::byte>(storage::kPageSize)), IsOk());
  }
  world.run_for(2 * blobs::ServiceOptions{}.scrub_rest);
  for (const NodeId node : replicas) EXPECT_FALSE(is_up(node));
  auto reply = give_up(*admin);
  ASSERT_THAT(reply, IsOk());
  EXPECT_EQ(reply->blocks[array], 1);
  EXPECT_EQ(get(*user, array, kKeptGroup).code(), Code::kCorrupt);
}

TEST_F(Custody, NothingIsGivenUpWhileSomeMemberMayHoldIt) {
  begin({0, 1, 2});
  ASSERT_THAT(fill(*user, array, kKeptGroup, 6), IsOk());
  world.run_for(1s);
  refuse_blobs(replicas[0]);
  ASSERT_THAT(fill(*user, array, kKeptGroup, 7), IsOk());
  world.run_for(1s);
  refuse_blobs(replicas[1]);
  lose_blobs(replicas[1]);
  world.run_for(5s);
  crash(replicas[2]);
  const auto without = give_up(*admin);
  ASSERT_THAT(without, IsOk());
  EXPECT_EQ(without->hindrance.code, Code::kUnreachable);
  start_node(replicas[2]);
  const auto with = give_up(*admin);
  ASSERT_THAT(with, IsOk());
  EXPECT_THAT(with->blocks, IsEmpty());
  EXPECT_THAT(get(*user, array, kKeptGroup), Gives(7));
}

TEST_F(Custody, ALostBlockIsNotTakenForALostSnapshot) {
  begin({0, 1, 2});
  ASSERT_THAT(fill(*user, array, kKeptGroup, 6), IsOk());
  world.run_for(1s);
  const auto snapshot = run(*user, &Client::snapshot, Scope{{array, {kKeptGroup}}},
                            blocks::HandleLengths{}, std::nullopt);
  ASSERT_THAT(snapshot, IsOk());
  for (const NodeId node : replicas) crash(node);
  for (const NodeId node : replicas) {
    ASSERT_THAT(disk(node).remove("blobs.index"), IsOk());
    start_node(node);
  }
  world.run_for(5s);
  EXPECT_EQ(read_at(*user, *snapshot, array, kKeptGroup).code(), Code::kCorrupt);
}

TEST_F(Custody, ALostBlockStopsNoMoveOnceItIsGivenUp) {
  begin({0, 1, 2, 3});
  ASSERT_THAT(fill(*user, array, kKeptGroup, 6), IsOk());
  world.run_for(1s);
  for (const NodeId node : replicas) {
    const auto file = disk(node).open("blobs.data", {});
    ASSERT_THAT((*file)->write(0, std::vector<std::byte>(storage::kPageSize)), IsOk());
  }
  world.run_for(2 * blobs::ServiceOptions{}.scrub_rest);
  for (int time = 0; time < 2; ++time) EXPECT_EQ(give_up(*admin)->blocks[array], 1);

  for (const NodeId node : replicas) await_up(node);
  ASSERT_THAT(run(*admin, &Client::change_members, std::nullopt, replicas[0]), IsOk());
  EXPECT_TRUE(
      world.run_until([&] { return servers.at(replicas[1])->map().members.size() == 3; }, 60s));
  EXPECT_EQ(get(*user, array, kKeptGroup).code(), Code::kCorrupt);
  ASSERT_THAT(fill(*user, array, kKeptGroup, 7), IsOk());
  EXPECT_THAT(get(*user, array, kKeptGroup), Gives(7));
}

TEST_F(Custody, TwoReplicasAreReplacedBesideAFullThird) {
  begin({0, 1, 2, 3, 4, 5});
  refuse_blobs(replicas[2]);
  ASSERT_THAT(fill(*user, array, kKeptGroup, 7), IsOk());
  for (const NodeId node : {replicas[0], replicas[1]})
    ASSERT_THAT(run(*admin, &Client::change_members, std::nullopt, node), IsOk());
  const auto have_left = [&] { return servers.at(replicas[2])->map().members.size() == 4; };
  EXPECT_TRUE(world.run_until(have_left, 60s));
  for (const NodeId node : {replicas[0], replicas[1]}) crash(node);
  EXPECT_THAT(get(*user, array, kKeptGroup), Gives(7));
}

}  // namespace
}  // namespace tarn::store
