// Nodes that start on empty folders, on another's, or on ones that were given up for lost.
#include <numeric>

#include "store/catalog/placement.hpp"
#include "store/fixture.hpp"
#include "store/replication/entries.hpp"
#include "store/server/founding.hpp"

namespace tarn::store {
namespace {

using Images = std::map<NodeId, sim::Disk::Image>;
constexpr GroupId kGroup{0};

class Founding : public StoreTest {
 protected:
  // Gives the folders that the nodes had.
  Images restart_on(const Images& folders) {
    Images before;
    for (const auto& [node, folder] : folders) {
      crash(node);
      before[node] = disk(node).image();
      disk(node).restore(folder);
    }
    for (const auto& [node, folder] : folders) start_node(node);
    world.run_for(2s);
    return before;
  }

  static Images empty(const std::vector<NodeId>& nodes) {
    Images folders;
    for (const NodeId node : nodes) folders[node] = {};
    return folders;
  }

  void accept_loss(const server::ForceRecovery& request = {true}) {
    sim::Process& process = world.start_client("");
    for (const auto& [node, server] : servers)
      net::call(process, {node}, request, {}, [](const auto&) {});
    world.run_for(4s);
  }

  void accept_loss_of_all(const std::vector<NodeId>& voters) {
    server::ForceRecovery request{true};
    for (const GroupId lost : catalog::all_groups(first)) {
      if (std::ranges::is_permutation(catalog::replicas_of(first, lost), voters))
        request.lost_groups[lost] = voters;
    }
    accept_loss(request);
  }

  void expect_kept(NodeId node, GroupId group) {
    const auto replicas = servers.at(node)->host().status();
    const auto found = std::ranges::find(replicas, group, &replication::ReplicaStatus::group);
    ASSERT_NE(found, replicas.end());
    EXPECT_TRUE(found->is_astray);
  }

  // The operator keeps what was written since the loss.
  void give_up(NodeId node, GroupId group) {
    expect_kept(node, group);
    restart_on(empty({node}));
    world.run_for(3s);
    EXPECT_TRUE(servers.at(node)->host().caught_up(group));
  }

  const std::vector<NodeId> three{NodeId{0}, NodeId{1}, NodeId{2}};
};

TEST_F(Founding, EmptyFoldersNeverFoundTheClusterAgain) {
  found({0, 1, 2});
  const Caller caller = connect("");
  const ArrayId array = create(caller, "a");
  ASSERT_THAT(add(caller, array, kGroup, 7), IsOk());
  const Images real = restart_on(empty(three));
  world.run_for(2 * kRepairAfter);
  EXPECT_THAT(servers.at(NodeId{0})->status().refusal.message, testing::HasSubstr("only once"));
  EXPECT_FALSE(run(start_caller(""), &Client::connect).ok());
  // One real folder is not enough, and two are.
  restart_on({{NodeId{1}, real.at(NodeId{1})}});
  EXPECT_EQ(get(caller, array, kGroup).code(), Code::kNoMajority);
  restart_on({{NodeId{2}, real.at(NodeId{2})}});
  vouch();
  EXPECT_THAT(get(caller, array, kGroup), Gives(7));
  EXPECT_THAT(servers.at(NodeId{0})->status().refusal, IsOk());
}

TEST_F(Founding, TheRealFoldersComeBackInAnyOrder) {
  found({0, 1, 2});
  const Caller caller = connect("");
  const ArrayId array = create(caller, "a");
  ASSERT_THAT(add(caller, array, kGroup, 7), IsOk());
  std::vector<NodeId> order = three;
  do {
    ordered.reset();  // As with a copy of the order, or under an earlier release.
    const Images real = restart_on(empty(three));
    for (int starts = 0; starts < 20; ++starts) {
      for (const NodeId node : three) crash(node);
      for (const NodeId node : three) start_node(node);
      world.run_for(500ms);
    }
    create(connect(""), "of the other founding");
    EXPECT_EQ(get(caller, array, kGroup).code(), Code::kNoMajority);
    for (const NodeId node : order) {
      restart_on({{node, real.at(node)}});
      if (node != order.front()) continue;
      EXPECT_THAT(servers.at(node)->status().refusal.message, testing::HasSubstr("founding"));
    }
    ASSERT_THAT(get(connect(""), array, kGroup), Gives(7));
  } while (std::ranges::next_permutation(order).found);
}

TEST_F(Founding, ALargeClusterWaitsQuietlyForItsLastNode) {
  std::vector<int> machines(70);
  std::iota(machines.begin(), machines.end(), 0);
  found(machines);
  const NodeId last{69};
  ordered.reset();
  for (const catalog::Member& member : first.members) {
    crash(member.id);
    disk(member.id).restore({});
  }
  for (const catalog::Member& member : first.members)
    if (member.id != last) start_node(member.id);
  world.run_for(2s);
  std::size_t greetings = 0;
  world.on_request = [&](sim::Process&, const net::Request& request) {
    greetings += request.method == server::Greet::kMethod ? 1 : 0;
  };
  world.run_for(4s);
  world.on_request = nullptr;
  EXPECT_LT(greetings, machines.size() * 5 * 4);  // Five a second from each node.
  start_node(last);
  world.run_for(3s);
  const Caller caller = connect("");
  EXPECT_THAT(add(caller, create(caller, "a"), kGroup, 7), IsOk());
}

TEST_F(Founding, FoundersOnEmptyFoldersDoNotServeBesideANodeThatWasAdded) {
  found({0, 1, 2});
  const Caller caller = connect("");
  const ArrayId array = create(caller, "a");
  ASSERT_THAT(add(caller, array, kGroup, 7), IsOk());
  const catalog::Member added = start_new_node(3);
  ASSERT_THAT(run(caller, &Client::change_members, added, std::nullopt), IsOk());
  world.run_for(20s);

  ordered.reset();
  const Images real = restart_on(empty(three));
  for (int second = 0; second < 20; ++second) {
    for (const NodeId node : three) {
      for (const auto& replica : servers.at(node)->status().replicas) {
        EXPECT_EQ(replica.role, replication::Role::kRecovering);
        EXPECT_EQ(replica.last_index, 0);
      }
    }
    world.run_for(1s);
  }
  EXPECT_FALSE(get(caller, array, kGroup).ok());
  restart_on(real);
  EXPECT_THAT(get(caller, array, kGroup), Gives(7));
}

TEST_F(Founding, AGroupOnEmptyFoldersWaitsUntilItsLossIsAccepted) {
  found({0, 1, 2, 3, 4, 5});
  const GroupId group{6};
  const std::vector<NodeId> voters = catalog::replicas_of(first, group);
  ASSERT_THAT(voters, testing::Each(testing::Not(testing::AnyOfArray(first.catalog))));
  const Caller caller = connect("");
  const ArrayId array = create(caller, "a");
  ASSERT_THAT(add(caller, array, group, 7), IsOk());
  world.run_for(1s);  // So that each disk has the write.

  const Images real = restart_on(empty(voters));
  EXPECT_EQ(get(caller, array, group).code(), Code::kNoMajority);
  restart_on(real);
  EXPECT_THAT(get(caller, array, group), Gives(7));

  restart_on(empty(voters));
  accept_loss({true, {{group, voters}}});
  EXPECT_THAT(add(caller, array, group, 1), Gives(0));
  for (const NodeId node : voters) {
    restart_on({{node, real.at(node)}});
    world.run_for(3s);
    EXPECT_THAT(get(caller, array, group), Gives(1));
    give_up(node, group);
  }
  EXPECT_THAT(get(caller, array, group), Gives(1));
}

TEST_F(Founding, ADiskThatWasGivenUpForLostIsKeptApartFromTheNewHistory) {
  found({0, 1, 2});
  const Caller caller = connect("");
  const ArrayId array = create(caller, "a");
  ASSERT_THAT(add(caller, array, kGroup, 1), IsOk());
  world.run_for(1s);
  crash(NodeId{2});
  for (int write = 0; write < 20; ++write) ASSERT_THAT(add(caller, array, kGroup, 100), IsOk());
  const Images lost = restart_on(empty({NodeId{0}, NodeId{1}}));
  start_node(NodeId{2});
  world.run_for(1s);
  accept_loss();
  accept_arrays();
  ASSERT_THAT(add(connect(""), array, kGroup, 1), Gives(1));

  for (const auto& [node, folder] : lost) {
    restart_on({{node, folder}});
    world.run_for(3s);
    EXPECT_THAT(get(caller, array, kGroup), Gives(2));
    give_up(node, kGroup);
    EXPECT_EQ(servers.at(node)->host().leader_of(kGroup), NodeId{0});
    EXPECT_THAT(get(caller, array, kGroup), Gives(2));
  }
  // Neither history then prevails by itself.
  restart_on(lost);
  world.run_for(3s);
  EXPECT_EQ(get(caller, array, kGroup).code(), Code::kNoMajority);
  expect_kept(NodeId{2}, kGroup);
  restart_on(empty({NodeId{0}, NodeId{1}}));
  accept_loss();
  accept_arrays();
  EXPECT_THAT(get(caller, array, kGroup), Gives(2));
}

TEST_F(Founding, LostDisksThatReturnOneByOneUndoLaterWritesOnlyWithADoubt) {
  found({0, 1, 2, 3, 4, 5});
  const GroupId group{6};
  const std::vector<NodeId> voters = catalog::replicas_of(first, group);
  const Caller caller = connect("");
  catalog::ArrayInfo wanted{.name = "a"};
  wanted.layout.shares = first.groups.size();
  wanted.layout.first_share = number(group);
  const ArrayId array = run(caller, &Client::create, wanted)->id;
  ASSERT_THAT(add(caller, array, group, 7), IsOk());
  world.run_for(1s);
  const Images real = restart_on(empty(voters));
  accept_loss_of_all(voters);
  accept_arrays();
  ASSERT_THAT(add(caller, array, group, 1), Gives(0));

  restart_on({*real.begin()});
  expect_kept(real.begin()->first, group);
  restart_on({std::next(real.begin()), real.end()});
  world.run_for(8s);
  EXPECT_EQ(get(caller, array, group).code(), Code::kDenied);
  accept_arrays();
  EXPECT_THAT(get(caller, array, group), Gives(7));
}

TEST_F(Founding, TwoLostDisksReturnTogetherToAGroupThatHasSavedNothingSince) {
  found({0, 1, 2});
  const Caller caller = connect("");
  const ArrayId array = create(caller, "a");
  ASSERT_THAT(add(caller, array, kGroup, 1), IsOk());
  ASSERT_THAT(add(caller, array, kGroup, 0), IsOk());
  world.run_for(1s);
  crash(NodeId{2});
  for (int write = 0; write < 20; ++write) ASSERT_THAT(add(caller, array, kGroup, 100), IsOk());
  Images folders = restart_on(empty({NodeId{0}, NodeId{1}}));
  start_node(NodeId{2});
  world.run_for(1s);
  sim::Process& process = world.start_client("");
  for (const NodeId node : three)
    net::call(process, {node}, server::ForceRecovery{true}, {}, [](const auto&) {});
  // It has not handed over yet, which would save its commit anyway.
  const auto serves = [&] {
    return servers.at(NodeId{2})->host().tenure(kGroup).value_or(replication::Tenure{}).leads;
  };
  ASSERT_TRUE(world.run_until(serves, 10s));
  world.run_for(200ms);
  folders[NodeId{2}] = disk(NodeId{2}).image();
  restart_on(folders);
  EXPECT_EQ(get(connect(""), array, kGroup).code(), Code::kNoMajority);
  expect_kept(NodeId{2}, kGroup);
  restart_on(empty({NodeId{2}}));
  vouch();
  world.run_for(3s);
  accept_arrays();
  EXPECT_THAT(get(connect(""), array, kGroup), Gives(2001));
}

TEST_F(Founding, ADiskOfALaterEpochIsKeptApartOnceItsGroupHasBegunAgain) {
  found({0, 1, 2, 3, 4, 5});
  const GroupId group{6};
  const std::vector<NodeId> voters = catalog::replicas_of(first, group);
  const Caller caller = connect("");
  const ArrayId array = create(caller, "a");
  for (int round = 0; round < 4; ++round) {
    for (int loss = 0; loss < 2; ++loss) {
      restart_on(empty({voters[0], voters[1]}));
      accept_loss();
    }
    ASSERT_THAT(add(caller, array, group, 100), IsOk());
    Images folders = restart_on(empty(voters));
    accept_loss_of_all(voters);
    ASSERT_THAT(add(caller, array, group, 1), Gives(0));
    world.run_for(1s);
    // The other two run on, or restart too.
    for (const NodeId node : {voters[0], voters[1]}) {
      folders[node] = disk(node).image();
      if (round % 2 == 0) folders.erase(node);
    }
    restart_on(folders);
    if (round % 2 == 1) {
      EXPECT_EQ(get(caller, array, group).code(), Code::kNoMajority);
      accept_loss({});  // The operator only vouches.
    }
    world.run_for(3s);
    EXPECT_THAT(get(caller, array, group), Gives(1));
    give_up(voters[2], group);
  }
}

TEST_F(Founding, ANodeThatSleptThroughTheReplacementOfAllItsPeersHearsTheirHeirs) {
  found({0, 1, 2});
  const Caller caller = connect("");
  const ArrayId array = create(caller, "a");
  world.run_for(1s);
  const Images backup{{NodeId{0}, disk(NodeId{0}).image()}};
  for (const int old : {1, 2}) {
    const auto replaced = static_cast<NodeId>(old);
    ASSERT_THAT(run(caller, &Client::change_members, start_new_node(2 + old), replaced), IsOk());
    world.run_for(20s);
    crash(replaced);
  }
  ASSERT_THAT(add(caller, array, kGroup, 7), IsOk());
  restart_on(backup);
  world.run_for(10s);
  crash(NodeId{3});
  EXPECT_THAT(get(caller, array, kGroup), Gives(7));
}

enum class BadDisk : std::uint8_t { kOld, kEmpty };

// Node 2 has the first cluster.toml, and its peers of then have been replaced.
class Heirs : public Founding, public testing::WithParamInterface<BadDisk> {
 protected:
  void SetUp() override {
    found({0, 1, 2});
    array = create(connect(""), "a");
    world.run_for(1s);
    for (const NodeId node : three) backup[node] = disk(node).image();
    for (const int old : {0, 1}) {
      const auto replaced = static_cast<NodeId>(old);
      ASSERT_THAT(run(connect(""), &Client::change_members, start_new_node(3 + old), replaced),
                  IsOk());
      world.run_for(20s);
      crash(replaced);
    }
    ASSERT_THAT(add(connect(""), array, kGroup, 200), IsOk());
    crash(second);
    bad_disk = GetParam() == BadDisk::kOld ? backup.at(second) : sim::Disk::Image{};
  }

  void start_on_bad_disk() {
    disk(second).restore(bad_disk);
    start_node(second);
  }

  void restore() {
    for (const NodeId node : three) disk(node).restore_copy(backup.at(node));
    adopt(three);
    for (const NodeId node : three) start_node(node);
    world.run_for(3s);
  }

  static bool needs_operator() { return GetParam() == BadDisk::kEmpty; }

  void take_down(const std::vector<NodeId>& nodes) {
    for (const NodeId node : nodes) crash(node);
  }

  void restart_heirs() {
    take_down(heirs);
    for (const NodeId node : heirs) start_node(node);
  }

  const NodeId second{2};
  const std::vector<NodeId> heirs{NodeId{3}, NodeId{4}};
  ArrayId array{};
  Images backup;
  sim::Disk::Image bad_disk;
};

TEST_P(Heirs, ThatServeAreHeardAtOnce) {
  start_on_bad_disk();
  world.run_for(kRepairAfter / 2);
  EXPECT_THAT(servers.at(second)->status().incomplete, testing::IsEmpty());
}

TEST_P(Heirs, ThatRestartedAreHeardAtOnceIfTheFileListsThem) {
  listed = {second, heirs[0], heirs[1]};
  restart_heirs();
  start_on_bad_disk();
  if (needs_operator()) vouch();
  EXPECT_THAT(get(connect(""), array, kGroup), Gives(200));
}

TEST_P(Heirs, ThatRestartedAreHeardAtOnceIfItDoesNot) {
  restart_heirs();
  start_on_bad_disk();
  // They serve once they have given up on the founders that are gone. To connect fails till then.
  world.run_for(net::CallOptions{}.patience + 50ms);
  if (needs_operator()) vouch();
  EXPECT_THAT(get(connect(""), array, kGroup), Gives(200));
}

TEST_P(Heirs, ThatMissedARestoreUndoNoLaterWrite) {
  for (const NodeId node : heirs) crash(node);
  restore();
  if (GetParam() == BadDisk::kOld) bad_disk = disk(second).image();
  ASSERT_THAT(add(connect(""), array, kGroup, 3), Gives(0));
  take_down(three);
  listed = {second, heirs[0], heirs[1]};
  for (const NodeId node : heirs) EXPECT_EQ(try_to_start(node).code, Code::kInvalid);
  start_on_bad_disk();
  world.run_for(2 * kRepairAfter);
  listed.clear();
  for (const std::uint32_t node : {0, 1}) start_node(NodeId{node});
  needs_operator() ? vouch(10s) : world.run_for(10s);
  EXPECT_THAT(get(connect(""), array, kGroup), Gives(3));
}

// Here nothing checks keys, which would refuse them first.
TEST_P(Heirs, ThatRunOnThroughARestoreEraseNoLogAndTeachNoEmptiedNode) {
  for (const NodeId node : heirs) world.network().isolate(sim::site_of(node));
  restore();
  if (GetParam() == BadDisk::kOld) bad_disk = disk(second).image();
  ASSERT_THAT(add(connect(""), array, kGroup, 3), Gives(0));
  take_down(three);
  world.network().heal();
  start_on_bad_disk();
  const LogIndex applied = servers.at(second)->host().applied_index(kGroup);
  world.run_for(2 * kRepairAfter);
  EXPECT_EQ(servers.at(second)->host().applied_index(kGroup), applied);
  for (const NodeId node : heirs) crash(node);
  for (const std::uint32_t node : {0, 1}) start_node(NodeId{node});
  needs_operator() ? vouch(10s) : world.run_for(10s);
  EXPECT_THAT(get(connect(""), array, kGroup), Gives(3));
}

INSTANTIATE_TEST_SUITE_P(OldOrEmptyDisk, Heirs, testing::Values(BadDisk::kEmpty, BadDisk::kOld));

TEST_F(Founding, AnEmptiedNodeRejoinsAfterAPowerCutThoughEveryFounderHasLeft) {
  found({0, 1, 2});
  const ArrayId array = create(connect(""), "a");
  const auto add_node = [&](int machine, std::optional<NodeId> replaced) {
    ASSERT_THAT(run(connect(""), &Client::change_members, start_new_node(machine), replaced),
                IsOk());
    world.run_for(30s);
    if (replaced) crash(*replaced);
  };
  for (const NodeId founder : three) add_node(3 + static_cast<int>(number(founder)), founder);
  listed = {NodeId{3}, NodeId{4}, NodeId{5}, NodeId{6}, NodeId{7}};
  add_node(6, NodeId{4});
  add_node(7, std::nullopt);
  const auto add_everywhere = [&](blocks::Bits amount, blocks::Bits expected) {
    const Caller caller = connect("");
    for (std::uint32_t group = 0; group < first.groups.size(); ++group)
      EXPECT_THAT(add(caller, array, GroupId{group}, amount), Gives(expected)) << group;
  };
  add_everywhere(200, 0);
  for (const std::uint32_t node : {3, 5, 6, 7}) crash(NodeId{node});
  disk(NodeId{5}).wipe();

  for (const std::uint32_t node : {5, 6, 7}) start_node(NodeId{node});
  world.run_for(kRepairAfter / 2);
  start_node(NodeId{3});
  vouch();
  world.run_for(4s);
  add_everywhere(0, 200);
}

TEST_F(Founding, NodesThatHaveForgottenThoseTheyReplacedEraseNoWholeLog) {
  found({0, 1, 2});
  const NodeId kept{2};
  const auto replace = [&](std::uint32_t old, int machine) {
    ASSERT_THAT(run(connect(""), &Client::change_members, start_new_node(machine), NodeId{old}),
                IsOk());
    world.run_for(20s);
    crash(NodeId{old});
  };
  replace(0, 3);
  replace(1, 4);
  Images backup;
  for (const std::uint32_t node : {2, 3, 4}) backup[NodeId{node}] = disk(NodeId{node}).image();
  replace(3, 5);
  replace(4, 6);
  for (const char* name : {"so that the logs", "know that to be committed"})
    create(connect(""), name);
  listed = {kept, NodeId{5}, NodeId{6}};
  for (const NodeId node : listed) crash(node);
  for (const auto& [node, folder] : backup) {
    disk(node).restore(folder);
    start_node(node);
  }
  world.run_for(5s);
  const auto era = [&] {
    return servers.at(kept)->host().entries(kGroup)->lineage().token_at(UINT64_MAX);
  };
  const std::uint64_t restored = era();
  for (const auto& [node, folder] : backup) crash(node);
  for (const NodeId node : listed) start_node(node);
  world.run_for(10s);
  EXPECT_EQ(era(), restored);
}

TEST_F(Founding, AnEmptiedNodeRejoinsThoughItsFileListsNoOtherMember) {
  found({0, 1, 2, 3, 4, 5});
  const NodeId last{5};
  for (const int machine : {6, 7})
    ASSERT_THAT(run(connect(""), &Client::change_members, start_new_node(machine), std::nullopt),
                IsOk());
  for (std::uint32_t node = 0; node < 5; ++node) {
    ASSERT_THAT(run(connect(""), &Client::change_members, std::nullopt, NodeId{node}), IsOk());
    world.run_for(20s);
    crash(NodeId{node});
  }
  restart_on(empty({last}));
  world.run_for(10s);
  EXPECT_THAT(servers.at(last)->status().incomplete, testing::IsEmpty());
}

TEST_F(Founding, AStoreOfAnotherNodeOrClusterIsRefused) {
  found({0, 1, 2});
  for (const NodeId node : three) crash(node);
  const auto start = [&](NodeId node, std::uint64_t cluster) {
    sim::Process& process = world.start_node(node);
    auto& server = process.make<server::Server>(node, process, disk(NodeId{0}), first,
                                                server::ServerOptions{.cluster = cluster});
    const Code code = world.await([&](Done<> done) { server.start(std::move(done)); }).code();
    process.crash();
    return code;
  };
  EXPECT_EQ(start(NodeId{1}, 0), Code::kInvalid);
  EXPECT_EQ(start(NodeId{0}, 1), Code::kInvalid);
  EXPECT_EQ(start(NodeId{0}, 0), Code::kOk);
}

TEST_F(Founding, StoresWithNoMarkGetOneThoughANodeIsAwayOrCrashes) {
  found({0, 1, 2});
  const ArrayId array = create(connect(""), "a");
  ASSERT_THAT(add(connect(""), array, kGroup, 7), IsOk());
  for (const NodeId node : three) {
    crash(node);
    ASSERT_THAT(disk(node).remove(disk(node).list("founding.")->at(0)), IsOk());
  }
  start_node(NodeId{0});
  crash(NodeId{0});
  for (const NodeId node : {NodeId{0}, NodeId{1}}) start_node(node);
  world.run_for(2s);
  accept_loss({false});
  EXPECT_THAT(add(connect(""), array, kGroup, 1), Gives(7));
  start_node(NodeId{2});
  world.run_for(2s);
  crash(NodeId{0});
  EXPECT_THAT(get(connect(""), array, kGroup), Gives(8));
  for (const NodeId node : three) EXPECT_EQ(disk(node).list("founding.")->size(), 1);
}

TEST_F(Founding, AnEmptyClusterStopsAsSoonAsOneRealFolderIsBack) {
  found({0, 1, 2, 3, 4, 5, 6});
  const ArrayId array = create(connect(""), "a");
  for (std::uint32_t group = 0; group < first.groups.size(); ++group)
    ASSERT_THAT(add(connect(""), array, GroupId{group}, 7), IsOk());
  world.run_for(1s);
  std::vector<NodeId> all;
  all.reserve(first.members.size());
  for (const catalog::Member& member : first.members) all.push_back(member.id);
  ordered.reset();
  const Images real = restart_on(empty(all));
  for (const NodeId node : {NodeId{1}, NodeId{6}}) {
    const Caller caller = connect("");
    ASSERT_THAT(run(caller, &Client::list, ""), IsOk());
    const Images wrong = restart_on({{node, real.at(node)}});
    EXPECT_EQ(run(caller, &Client::list, "").code(), Code::kNoMajority);
    restart_on(wrong);
  }
  restart_on(real);
  EXPECT_THAT(get(connect(""), array, kGroup), Gives(7));
}

TEST_F(Founding, OneFolderFromAStartWithNoDisksStopsNobody) {
  found({0, 1, 2});
  const Caller caller = connect("");
  const ArrayId array = create(caller, "a");
  const Images unused = restart_on(restart_on(empty(three)));
  restart_on({{NodeId{0}, unused.at(NodeId{0})}});
  EXPECT_THAT(add(caller, array, kGroup, 7), IsOk());
  EXPECT_TRUE(servers.at(NodeId{0})->host().caught_up(kGroup));
}

// Seed 37855 of the simulator had two identities that shared the few bits which were compared.
TEST_F(Founding, NoPartOfAnArraysIdMakesItPassForThisFoundings) {
  found({0, 1, 2});
  const Caller caller = connect("");
  const ArrayId own = create(caller, "a");
  for (int bit = 24; bit < 63; ++bit) {
    const ArrayId other{number(own) ^ std::uint64_t{1} << bit};
    EXPECT_EQ(get(caller, other, kGroup).code(), Code::kNoMajority) << bit;
  }
}

TEST_F(Founding, TheOperatorsArraysAreServedWhileTheCatalogIsNot) {
  found({0, 1, 2, 3, 4, 5});
  const Caller caller = connect("");
  const ArrayId array = create(caller, "a");
  for (const NodeId node : first.catalog) crash(node);
  EXPECT_THAT(add(caller, array, GroupId{6}, 7), Gives(0));
}

TEST_F(Founding, AReadThatNeedsTheCatalogNamesItAndNotItsOwnGroup) {
  found({0, 1, 2, 3, 4, 5});
  const GroupId group{6};
  const Caller caller = connect("");
  blocks::ElementOp read = op(blocks::ElementOp::Kind::kRead, create(caller, "a"), group);
  read.handle.length = 1;
  for (const NodeId node : first.catalog) crash(node);
  EXPECT_THAT(run(caller, &Client::element, group, read), Gives(0));
  for (const NodeId node : first.catalog) start_node(node);
  world.run_for(8s);
  for (const NodeId node : first.catalog) crash(node);
  for (int attempt = 0; attempt < 6; ++attempt) {
    EXPECT_THAT(run(caller, &Client::element, group, read).status().message,
                testing::HasSubstr("the catalog"));
  }
  for (const NodeId node : first.catalog) start_node(node);
  EXPECT_THAT(run(caller, &Client::element, group, read), Gives(0));
}

TEST_F(Founding, TheLogRestoresMarksThatWereLost) {
  found({0, 1, 2});
  const Caller caller = connect("");
  const ArrayId array = create(caller, "a");
  ASSERT_THAT(add(caller, array, kGroup, 7), IsOk());
  for (const NodeId node : three) crash(node);
  const std::vector<std::string> marks = *disk(NodeId{0}).list("founding.");
  for (const NodeId node : {NodeId{0}, NodeId{1}})
    ASSERT_THAT(disk(node).remove(disk(node).list("founding.")->at(0)), IsOk());
  for (const NodeId node : three) start_node(node);
  EXPECT_THAT(get(caller, array, kGroup), Gives(7));
  EXPECT_EQ(*disk(NodeId{0}).list("founding."), marks);
}

}  // namespace
}  // namespace tarn::store
