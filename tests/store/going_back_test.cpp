// A catalog that resumes from a replica which had fallen behind.
#include "store/blocks/router.hpp"
#include "store/catalog/placement.hpp"
#include "store/catalog/topology.hpp"
#include "store/client/committer.hpp"
#include "store/fixture.hpp"

namespace tarn::store {
namespace {

using catalog::ChangeUser;

class GoingBack : public StoreTest {
 protected:
  // The catalog is on nodes 0 to 2, and node 2 hears nothing of what follows.
  GoingBack() {
    found({0, 1, 2, 3, 4, 5});
    crash(NodeId{2});
    world.run_for(2s);
  }

  // The other nodes' maps are lost too if they restart.
  void lose_the_others(bool all_restart) {
    for (std::uint32_t node = 0; node < (all_restart ? 6 : 2); ++node) {
      if (node != 2) crash(NodeId{node});
      if (node < 2) disk(NodeId{node}).wipe();
    }
    for (const catalog::Member& member : first.members) {
      if (!servers.contains(member.id)) start_node(member.id);
    }
    world.run_for(2s);
    sim::Process& process = world.start_client("");
    for (const auto& [node, server] : servers)
      net::call(process, {node}, server::ForceRecovery{true}, {}, [](const auto&) {});
    world.run_for(4s);
  }

  catalog::User change(ChangeUser::Kind kind, const std::string& user) {
    EXPECT_THAT(run(connect(""), &Client::change_user, ChangeUser{kind, user}), IsOk());
    return servers.at(NodeId{5})->map().users.at(user);
  }

  static constexpr GroupId kElsewhere{6};  // On nodes 3 to 5.
};

TEST_F(GoingBack, NoIdOfAnArrayUserOrKeyIsUsedAgain) {
  const catalog::User ann = change(ChangeUser::Kind::kIssueKey, "ann");
  const ArrayId secret = create(connect("ann"), "secret");
  ASSERT_THAT(add(connect("ann"), secret, kElsewhere, 7), IsOk());
  lose_the_others(true);

  EXPECT_NE(change(ChangeUser::Kind::kIssueKey, "bob").number, ann.number);
  const Caller bob = connect("bob");
  EXPECT_THAT(get(bob, create(bob, "fresh"), kElsewhere), Gives(0));
  EXPECT_EQ(get(bob, secret, kElsewhere).code(), Code::kNotFound);
  change(ChangeUser::Kind::kIssueKey, "ann");
  EXPECT_FALSE(servers.at(NodeId{5})->check_key("ann", ann.generation).ok());
}

class SharesGoingBack : public GoingBack {
 protected:
  // Node 2 hears that Bob may read "a", and that he may no longer read "b".
  SharesGoingBack() {
    start_node(NodeId{2});
    change(ChangeUser::Kind::kIssueKey, "bob");
    array = create(connect(""), "a");
    create(connect(""), "b");
    share("a", Right::read);
    share("b", Right::read);
    share("b", Right::none);
    world.run_for(2s);
    crash(NodeId{2});
  }

  void share(const std::string& name, Right right) {
    EXPECT_THAT(run(connect(""), &Client::share, name, "bob", right), IsOk());
  }

  ArrayId array{};
};

TEST_F(SharesGoingBack, ARightThatWasTakenAwayDoesNotComeBack) {
  share("a", Right::none);
  lose_the_others(false);
  accept_arrays();
  change(ChangeUser::Kind::kIssueKey, "bob");
  EXPECT_EQ(run(connect("bob"), &Client::open, "a").code(), Code::kDenied);
  EXPECT_EQ(get(connect("bob"), array, kElsewhere).code(), Code::kDenied);
  share("a", Right::read);
  EXPECT_THAT(get(connect("bob"), array, kElsewhere), Gives(0));
}

TEST_F(SharesGoingBack, KeysAndSharesEndThoughNoNodeKnowsOfALowering) {
  const catalog::User ann = change(ChangeUser::Kind::kIssueKey, "ann");
  lose_the_others(false);
  for (const auto& [node, server] : servers)
    EXPECT_EQ(server->check_key("ann", ann.generation).code, Code::kDenied);
  accept_arrays();
  change(ChangeUser::Kind::kIssueKey, "bob");
  EXPECT_THAT(get(connect(""), array, kElsewhere), Gives(0));
  EXPECT_EQ(get(connect("bob"), array, kElsewhere).code(), Code::kDenied);
}

TEST_F(GoingBack, AForgottenRemovalIsMadeAgain) {
  start_node(NodeId{2});
  const Caller caller = connect("");
  for (const char* name : {"kept", "removed"})
    ASSERT_THAT(add(caller, create(caller, name), kElsewhere, 7), IsOk());
  world.run_for(2s);
  crash(NodeId{2});
  ASSERT_THAT(run(caller, &Client::remove, "removed"), Gives(true));
  lose_the_others(true);

  const auto arrays = run(connect(""), &Client::list, "");
  ASSERT_THAT(arrays, IsOk());
  ASSERT_EQ(arrays->size(), 1);
  accept_arrays();
  EXPECT_THAT(get(caller, arrays->front().id, kElsewhere), Gives(7));
}

class ReplacedCoordinates : public GoingBack {
 protected:
  // Node 2 hears of the first coordinates, and misses two edits.
  ReplacedCoordinates() {
    start_node(NodeId{2});
    const Caller caller = connect("");
    const ArrayId array = create(caller, "a");
    const auto give = [&](char digit) {
      catalog::ArrayInfo wanted{.name = name(digit)};
      wanted.layout.shares = first.groups.size();
      wanted.layout.first_share = number(kElsewhere);
      const ArrayId coordinates = run(caller, &Client::create, wanted)->id;
      EXPECT_THAT(fill(caller, coordinates, kElsewhere, digit), IsOk());
      const auto first_block = op(blocks::ElementOp::Kind::kWrite, coordinates, GroupId{0}, digit);
      EXPECT_THAT(run(caller, &Client::element, kElsewhere, first_block), IsOk());
      EXPECT_THAT(fill(caller, coordinates, kElsewhere, digit), IsOk());
      const Index length = run(caller, &Client::open, "a")->layout.length();
      const catalog::Amend amend{array, length, length, {{catalog::kCoordinatesKey, name(digit)}}};
      EXPECT_THAT(run(caller, &Client::amend, amend), IsOk());
      world.run_for(3s);
      return coordinates;
    };
    sets.push_back(give('a'));
    crash(NodeId{2});
    sets.push_back(give('b'));
    sets.push_back(give('c'));
  }

  static std::string name(char digit) { return ".coordinates/" + std::string(24, digit); }
  auto blobs_held() { return servers.at(NodeId{5})->status().blobs.blobs_held; }

  std::vector<ArrayId> sets;
};

TEST_F(ReplacedCoordinates, AreThereIfTheCatalogGoesBackToThem) {
  lose_the_others(true);
  world.run_for(10s);
  const Caller caller = connect("");
  accept_arrays();
  EXPECT_THAT(run(caller, &Client::open, name('a')), IsOk());
  EXPECT_THAT(get(caller, sets.front(), kElsewhere), Gives('a'));
}

TEST_F(ReplacedCoordinates, OneSetIsKeptUntilTheReplicaHasCaughtUp) {
  EXPECT_EQ(blobs_held(), 2);
  start_node(NodeId{2});
  world.run_for(15s);
  EXPECT_EQ(blobs_held(), 1);
}

TEST_F(ReplacedCoordinates, GoWithTheirArray) {
  ASSERT_THAT(run(connect(""), &Client::remove, "a"), Gives(true));
  world.run_for(6s);
  EXPECT_EQ(blobs_held(), 1);
}

TEST_F(GoingBack, TheMapThatRunningNodesRememberIsKeptAndLaterOnesReachThem) {
  const catalog::User before = change(ChangeUser::Kind::kIssueKey, "ann");
  for (int key = 0; key < 10; ++key) change(ChangeUser::Kind::kIssueKey, "bob");
  lose_the_others(false);

  const catalog::User ann = change(ChangeUser::Kind::kIssueKey, "ann");
  EXPECT_EQ(ann.number, before.number);
  for (const auto& [node, server] : servers)
    EXPECT_THAT(server->check_key("ann", ann.generation), IsOk());
  change(ChangeUser::Kind::kRevokeKey, "ann");
  for (const auto& [node, server] : servers)
    EXPECT_EQ(server->check_key("ann", ann.generation).code, Code::kDenied);
}

TEST_F(GoingBack, AForgottenArraysBlocksAreFreed) {
  const Caller caller = connect("");
  const ArrayId forgotten = create(caller, "forgotten");
  ASSERT_THAT(fill(caller, forgotten, kElsewhere, 7), IsOk());
  lose_the_others(false);
  world.run_for(30s);
  for (const auto& [node, server] : servers) EXPECT_EQ(server->status().blobs.blobs_held, 0);
  EXPECT_EQ(add(caller, forgotten, kElsewhere, 1).code(), Code::kNotFound);
}

class LostUndeletes : public StoreTest {
 protected:
  static constexpr GroupId kBesideCatalog{0};
  static constexpr GroupId kApart{6};

  // The first node misses two removals and undeletes, and the others then lose their disks.
  void go_back(const std::vector<NodeId>& nodes) {
    const Caller caller = connect("");
    const ArrayId array = create(caller, "a");
    for (const GroupId group : {kBesideCatalog, kApart})
      ASSERT_THAT(fill(caller, array, group, 7), IsOk());
    world.run_for(2s);
    crash(nodes[0]);
    for (int round = 0; round < 2; ++round) {
      ASSERT_THAT(run(caller, &Client::remove, "a"), Gives(true));
      ASSERT_THAT(run(caller, &Client::undelete, catalog::Undelete{"a"}), IsOk());
    }
    for (const NodeId node : {nodes[1], nodes[2]}) {
      crash(node);
      disk(node).wipe();
    }
    for (const NodeId node : nodes) start_node(node);
    world.run_for(2s);
    for (const auto& [node, server] : servers)
      net::call(caller.process, {node}, server::ForceRecovery{true}, {}, [](const auto&) {});
    world.run_for(20s);
    EXPECT_EQ(get(caller, array, kApart).code(), Code::kNotFound);
  }

  void expect_whole() {
    accept_arrays();
    const Caller caller = connect("");
    const auto array = run(caller, &Client::open, "a");
    ASSERT_THAT(array, IsOk());
    for (const GroupId group : {kBesideCatalog, kApart})
      EXPECT_THAT(get(caller, array->id, group), Gives(7));
  }
};

TEST_F(LostUndeletes, AreMadeAgainByAGroup) {
  found({0, 1, 2, 3, 4, 5});
  go_back(first.groups[number(kApart)]);
  expect_whole();
}

TEST_F(LostUndeletes, CanBeRepeatedIfTheCatalogHasLostThem) {
  found({0, 1, 2, 3, 4, 5});
  go_back(first.catalog);
  ASSERT_THAT(run(connect(""), &Client::undelete, catalog::Undelete{"a"}), IsOk());
  expect_whole();
}

class LostRemovals : public GoingBack {
 protected:
  // Node 5 misses two writes and two removals, and is then all that is left of its group.
  explicit LostRemovals(decltype(&Client::remove) remove = &Client::remove_now) {
    start_node(NodeId{2});
    const Caller caller = connect("");
    kept = create(caller, "kept");
    stale = create(caller, "stale");
    unseen = create(caller, "unseen");
    for (const ArrayId array : {kept, stale})
      EXPECT_THAT(fill(caller, array, kElsewhere, 7), IsOk());
    world.run_for(2s);
    crash(NodeId{5});
    for (const ArrayId array : {stale, unseen})
      EXPECT_THAT(add(caller, array, kElsewhere, 1), IsOk());
    for (const char* name : {"stale", "unseen"})
      EXPECT_THAT(run(caller, remove, name), Gives(true));
    world.run_for(2s);
    for (const NodeId node : {NodeId{3}, NodeId{4}}) {
      crash(node);
      disk(node).wipe();
    }
    for (const NodeId node : {NodeId{3}, NodeId{4}, NodeId{5}}) start_node(node);
    world.run_for(2s);
    for (const auto& [node, server] : servers)
      net::call(caller.process, {node}, server::ForceRecovery{true}, {}, [](const auto&) {});
    world.run_for(10s);
  }

  void expect_handles_to_give(Code code) {
    const Caller caller = connect("");
    for (const bool is_accepted : {false, true}) {
      if (is_accepted) accept_arrays();
      for (const ArrayId array : {stale, unseen}) {
        EXPECT_EQ(get(caller, array, kElsewhere).code(), code);
        EXPECT_EQ(add(caller, array, kElsewhere, 1).code(), code);
        EXPECT_EQ(fill(caller, array, kElsewhere, 1).code, code);
        const auto snapshot = run(caller, &Client::snapshot, Scope{{array, {kElsewhere}}},
                                  blocks::HandleLengths{}, std::optional<CallId>());
        EXPECT_EQ(snapshot.code(), code);
      }
    }
    EXPECT_THAT(get(caller, kept, kElsewhere), Gives(7));
    EXPECT_THAT(add(caller, create(caller, "stale"), kElsewhere, 1), Gives(0));
  }

  ArrayId kept{};
  ArrayId stale{};
  ArrayId unseen{};
};

TEST_F(LostRemovals, LeaveNoHandleUsable) { expect_handles_to_give(Code::kDenied); }

// These keep their arrays for an undelete, and the group makes them again before it serves.
class LostDeletions : public LostRemovals {
 protected:
  LostDeletions() : LostRemovals(&Client::remove) {}
};

TEST_F(LostDeletions, LeaveNoHandleUsable) { expect_handles_to_give(Code::kNotFound); }

TEST_F(LostDeletions, KeepTheirBlocksOnlyUntilTheyArePurged) {
  const Caller caller = connect("");
  ASSERT_EQ(servers.at(NodeId{5})->status().blobs.blobs_held, 2);
  ASSERT_THAT(run(caller, &Client::remove_now, "stale"), IsOk());
  world.run_for(30s);
  for (const NodeId node : first.groups[number(kElsewhere)])
    EXPECT_EQ(servers.at(node)->status().blobs.blobs_held, 1);
}

TEST_F(LostRemovals, AreMadeAgainWhenStockIsTaken) {
  const Caller caller = connect("");
  ASSERT_EQ(servers.at(NodeId{5})->status().blobs.blobs_held, 2);
  blocks::Router router(
      caller.process, [&](GroupId) { return first.catalog; }, kDeadline);
  ASSERT_THAT(world.await([&](auto done) { router.call(catalog::TakeStock{}, done); }), IsOk());
  world.run_for(30s);
  for (const NodeId node : first.groups[number(kElsewhere)])
    EXPECT_EQ(servers.at(node)->status().blobs.blobs_held, 1);
  accept_arrays();
  EXPECT_THAT(get(caller, kept, kElsewhere), Gives(7));
  EXPECT_EQ(get(caller, stale, kElsewhere).code(), Code::kNotFound);
}

TEST_F(StoreTest, NodesThatRanOnWhileTheCatalogWasRestoredFollowItsMap) {
  found({0, 1, 2, 3, 4, 5});
  const auto change = [&](ChangeUser::Kind kind, const std::string& user) {
    ASSERT_THAT(run(connect(""), &Client::change_user, ChangeUser{kind, user}), IsOk());
  };
  change(ChangeUser::Kind::kIssueKey, "ann");
  world.run_for(1s);
  std::map<NodeId, sim::Disk::Image> backups;
  for (const NodeId node : first.catalog) backups[node] = disk(node).image();
  for (int key = 0; key < 10; ++key) change(ChangeUser::Kind::kIssueKey, "bob");
  for (const NodeId node : first.catalog) crash(node);
  for (const auto& [node, backup] : backups) disk(node).restore(backup);
  for (const NodeId node : first.catalog) start_node(node);
  world.run_for(4s);

  change(ChangeUser::Kind::kRevokeKey, "ann");
  for (const auto& [node, server] : servers) EXPECT_TRUE(server->map().users.at("ann").revoked);
}

TEST_F(StoreTest, ASnapshotOfLostEntriesIsNeitherReadNorValid) {
  found({0, 1, 2});
  const GroupId group{0};
  const Caller caller = connect("");
  const ArrayId array = create(caller, "a");
  ASSERT_THAT(add(caller, array, group, 1), IsOk());
  world.run_for(1s);
  crash(NodeId{2});
  for (int write = 0; write < 5; ++write) ASSERT_THAT(add(caller, array, group, 100), IsOk());
  blocks::Router router(
      caller.process, [&](GroupId) { return first.groups[0]; }, kDeadline);
  const auto observe = [&](auto done) { router.call(blocks::Observe{group, {array}}, done); };
  const auto lost = world.await<blocks::Observation>(observe);
  ASSERT_THAT(lost, IsOk());
  for (const NodeId node : {NodeId{0}, NodeId{1}}) {
    crash(node);
    disk(node).wipe();
  }
  for (const catalog::Member& member : first.members) start_node(member.id);
  world.run_for(2s);
  for (const auto& [node, server] : servers)
    net::call(caller.process, {node}, server::ForceRecovery{true}, {}, [](const auto&) {});
  world.run_for(4s);
  accept_arrays();

  blocks::Claim claim{lost->changed};
  claim.blocks[array].add(0);
  for (int write = 0; write < 10; ++write) {
    const auto validate = [&](auto done) { router.call(blocks::Validate{group, claim}, done); };
    EXPECT_EQ(world.await(validate).code(), Code::kConflict);
    EXPECT_EQ(read_at(caller, {{{group, lost->changed}}}, array, group).code(),
              Code::kSnapshotLost);
    ASSERT_THAT(add(caller, array, group, 1), Gives(1 + write));
  }
}

TEST_F(StoreTest, ACommitWhosePreparesWereLostIsNotAcknowledged) {
  found({0, 1, 2});
  const Caller caller = connect("");
  const ArrayId array = create(caller, "a");
  for (const GroupId home : {GroupId{0}, GroupId{2}}) {
    world.run_for(2s);
    crash(NodeId{2});
    world.run_for(2s);
    caller.tap.lose_requests = {blocks::Decide::kMethod};
    std::optional<Code> outcome;
    caller.client.commit(patching(caller.client.begin(home), array, {GroupId{0}, GroupId{1}}, 7),
                         [&](const Result<Nothing>& saved) { outcome = saved.code(); });
    world.run_for(200ms);
    for (const NodeId node : {NodeId{0}, NodeId{1}}) {
      crash(node);
      disk(node).wipe();
    }
    for (const catalog::Member& member : first.members) start_node(member.id);
    world.run_for(1s);
    for (const auto& [node, server] : servers)
      net::call(caller.process, {node}, server::ForceRecovery{true}, {}, [](const auto&) {});
    caller.tap.lose_requests = {};
    world.run_for(10s);
    EXPECT_EQ(outcome, home == GroupId{0} ? Code::kBusy : Code::kOutcomeUnknown);
    accept_arrays();
    EXPECT_THAT(get(caller, array, GroupId{0}), Gives(0));
    EXPECT_THAT(get(caller, array, GroupId{1}), Gives(0));
  }
}

// Node 2 misses the commit, and is then all that is left of some groups.
TEST_F(StoreTest, ANamedCommitThatALossHasPartedIsNeitherSkippedNorRepeated) {
  found({0, 1, 2, 3, 4, 5});
  const Caller caller = connect("");
  const ArrayId array = create(caller, "a");
  const auto goes_back = [&](GroupId group) {
    return std::ranges::all_of(first.groups[number(group)],
                               [](NodeId node) { return node <= NodeId{2}; });
  };
  const auto stays = [&](GroupId group) {
    return std::ranges::all_of(first.groups[number(group)],
                               [](NodeId node) { return node > NodeId{2}; });
  };
  const auto first_that = [](const auto& test) {
    std::uint32_t number = 0;
    while (!test(GroupId{number})) ++number;
    return GroupId{number};
  };
  const GroupId lost = first_that(goes_back);
  const GroupId kept = first_that(stays);
  const auto save = [&](const std::string& name, const std::vector<GroupId>& groups) {
    Commit commit = patching(caller.client.begin({}, name), array, groups, 7);
    commit.step.arrays = {{array, "a"}};
    return run(caller, &Client::commit, std::move(commit)).code();
  };
  ASSERT_EQ(save("job/early", {lost, kept}), Code::kOk);
  world.run_for(2s);
  crash(NodeId{2});
  ASSERT_EQ(save("job/parted", {lost, kept}), Code::kOk);
  EXPECT_EQ(save("job/parted", {lost, kept}), Code::kExists);
  ASSERT_EQ(save("lost", {lost}), Code::kOk);
  world.run_for(2s);

  for (const NodeId node : {NodeId{0}, NodeId{1}}) {
    crash(node);
    disk(node).wipe();
  }
  for (const NodeId node : {NodeId{0}, NodeId{1}, NodeId{2}}) start_node(node);
  for (int round = 0; round < 3; ++round) {
    world.run_for(3s);
    for (const auto& [node, server] : servers)
      net::call(caller.process, {node}, server::ForceRecovery{true}, {}, [](const auto&) {});
  }
  world.run_for(10s);
  accept_arrays();
  for (const std::string name : {"job/early", "job/parted", "lost", "job/new", "new"})
    EXPECT_EQ(save(name, {lost, kept}), Code::kInvalid) << name;
  for (const std::string name : {"job/early", "job/parted", "lost"})
    EXPECT_EQ(run(caller, &Client::settle, name).code(), Code::kInvalid) << name;
  const catalog::ChangeJob resume{catalog::ChangeJob::Kind::kResume, "a"};
  ASSERT_THAT(run(caller, &Client::change_job, resume), IsOk());
  EXPECT_THAT(run(caller, &Client::settle, "never tried"), Gives(false));
  EXPECT_EQ(save("new", {lost, kept}), Code::kOk);
}

using Images = std::map<NodeId, sim::Disk::Image>;

class Restores : public StoreTest {
 protected:
  Restores() { found({0, 1, 2}); }

  // Restarts the nodes, on those of the folders that are given, and gives the ones that they had.
  Images restart_on(const Images& folders) {
    Images before;
    world.run_for(1s);
    for (const catalog::Member& member : first.members) crash(member.id);
    for (const catalog::Member& member : first.members) before[member.id] = disk(member.id).image();
    for (const auto& [node, folder] : folders) disk(node).restore(folder);
    for (const catalog::Member& member : first.members) start_node(member.id);
    return before;
  }

  void vouch_for(const std::vector<NodeId>& nodes, bool accept_loss = false) {
    world.run_for(2s);
    for (const NodeId node : nodes)
      net::call(world.start_client(""), {node}, server::ForceRecovery{accept_loss}, {},
                [](const auto&) {});
    world.run_for(8s);
  }

  void expect_proof_on(NodeId node, ArrayId array) {
    EXPECT_EQ(get(connect(""), array, kGroup).code(), Code::kDenied);
    EXPECT_TRUE(servers.at(node)->host().status().at(number(kGroup)).is_astray);
  }

  void empty(NodeId node) {
    crash(node);
    disk(node).wipe();
    start_node(node);
  }

  // What the operator does to keep the other nodes' history.
  void overrule(NodeId node, ArrayId array) {
    vouch_for(first.catalog);
    expect_proof_on(node, array);
    empty(node);
    accept_arrays();
  }

  static constexpr GroupId kGroup{0};
};

// Nodes 1 and 2 lose one write and a revocation, and resume while node 0 is away.
class Rollbacks : public Restores {
 protected:
  void go_on_without(const Task& take_away, Duration after = 1s) {
    array = create(connect(""), "a");
    ASSERT_THAT(run(connect(""), &Client::change_user, ChangeUser{.user = "ann"}), IsOk());
    const Images monday = restart_on({});
    ASSERT_THAT(
        run(connect(""), &Client::change_user, ChangeUser{ChangeUser::Kind::kRevokeKey, "ann"}),
        IsOk());
    world.run_for(3s);  // So that no other record carries the next commit to the disk.
    ASSERT_THAT(add(connect(""), array, kGroup, 2), IsOk());
    world.run_for(after);
    take_away();
    for (const NodeId node : {NodeId{1}, NodeId{2}}) {
      crash(node);
      disk(node).restore(monday.at(node));
      start_node(node);
    }
    vouch_for({NodeId{1}, NodeId{2}});
  }

  void expect_proof() {
    world.run_for(10s);
    expect_proof_on(NodeId{0}, array);
    EXPECT_TRUE(servers.at(NodeId{1})->map().users.at("ann").revoked);
  }

  ArrayId array{};
};

TEST_F(Rollbacks, AreProvedByANodeThatWasCutOff) {
  go_on_without([&] { world.network().isolate(sim::site_of(NodeId{0})); });
  world.network().heal();
  expect_proof();
}

TEST_F(Rollbacks, AreProvedByANodeThatWasPaused) {
  go_on_without([&] { world.node(NodeId{0})->pause(); });
  world.node(NodeId{0})->resume();
  expect_proof();
}

TEST_F(Rollbacks, AreProvedByANodeThatLostPowerJustAfterTheWrite) {
  LogIndex commit = 0;
  const auto crash_it = [&] {
    commit = servers.at(NodeId{0})->host().applied_index(kGroup);
    crash(NodeId{0});
  };
  go_on_without(crash_it, 10ms);
  start_node(NodeId{0});
  EXPECT_EQ(servers.at(NodeId{0})->host().applied_index(kGroup), commit);
  expect_proof();
}

TEST_F(Rollbacks, AreProvedByANodeWhoseGroupHasLeftAllTheVotersThatItKnows) {
  go_on_without([&] { crash(NodeId{0}); });
  const auto add_node = [&](int machine, std::optional<NodeId> replaced) {
    ASSERT_THAT(run(connect(""), &Client::change_members, start_new_node(machine), replaced),
                IsOk());
    world.run_for(2 * kRepairAfter);
  };
  add_node(3, std::nullopt);
  add_node(4, NodeId{1});
  add_node(5, NodeId{2});
  start_node(NodeId{0});
  world.run_for(20s);
  expect_proof_on(NodeId{0}, array);
}

TEST_F(Rollbacks, KeepTheirProofThroughALossThatIsAcceptedInItsAbsence) {
  go_on_without([&] { crash(NodeId{0}); });
  start_node(NodeId{0});
  expect_proof();
  crash(NodeId{0});
  ASSERT_THAT(run(connect(""), &Client::change_members, start_new_node(3), std::nullopt), IsOk());
  world.run_for(2 * kRepairAfter);
  for (const NodeId node : {NodeId{1}, NodeId{2}}) empty(node);
  vouch_for({NodeId{1}, NodeId{2}, NodeId{3}}, true);
  start_node(NodeId{0});
  expect_proof();
}

TEST_F(Rollbacks, CastDoubtOnceAndCanBeUndone) {
  go_on_without([&] { crash(NodeId{0}); });
  start_node(NodeId{0});
  expect_proof();
  accept_arrays();
  crash(NodeId{0});
  start_node(NodeId{0});
  world.run_for(10s);
  EXPECT_THAT(get(connect(""), array, kGroup), Gives(0));

  for (const NodeId node : {NodeId{1}, NodeId{2}}) empty(node);
  vouch_for(first.catalog, true);
  accept_arrays();
  EXPECT_THAT(get(connect(""), array, kGroup), Gives(2));
}

TEST_F(Restores, ALogThatIsTooFarAheadToOverlapIsNoticedToo) {
  const ArrayId array = create(connect(""), "a");
  const Images monday = restart_on({});
  const Caller caller = connect("");
  for (int write = 0; write < 200; ++write) ASSERT_THAT(add(caller, array, kGroup, 1), IsOk());
  // After this the log begins with a checkpoint.
  for (int write = 0; write < 100; ++write) {
    Commit commit = patching(caller.client.begin(kGroup), array, {kGroup}, 2);
    blocks::Patch& patch = commit.staged[kGroup].writes[0].patched[0].second;
    patch.offsets.resize(20'000);
    patch.values.resize(20'000, 2);
    ASSERT_THAT(run(caller, &Client::commit, std::move(commit)), IsOk());
  }
  const Images tuesday = restart_on(monday);
  ASSERT_THAT(fill(connect(""), array, kGroup, 3), IsOk());
  restart_on({*tuesday.begin()});
  overrule(NodeId{0}, array);
  EXPECT_THAT(get(connect(""), array, kGroup), Gives(3));
}

TEST_F(Restores, ASnapshotOutlastsARestartButNoRestoreHoweverLongTheLogGrows) {
  const Caller caller = connect("");
  const ArrayId array = create(caller, "a");
  const Images monday = restart_on({});
  for (int write = 0; write < 5; ++write) ASSERT_THAT(add(caller, array, kGroup, 1), IsOk());
  const auto snapshot = run(caller, &Client::snapshot, Scope{{array, {kGroup}}},
                            blocks::HandleLengths{}, std::optional<CallId>());
  Unchanged claim{snapshot->index};
  claim.blocks[array].add(0);
  restart_on({});
  EXPECT_THAT(run(caller, &Client::validate, claim), IsOk());
  EXPECT_THAT(read_at(caller, *snapshot, array, kGroup), Gives(5));

  restart_on(monday);
  const Caller later = connect("");
  ASSERT_THAT(add(later, array, kGroup, 1000), IsOk());
  const ArrayId other = create(later, "b");
  for (int write = 0; write < 12; ++write) {
    ASSERT_THAT(add(later, other, kGroup, 1), IsOk());
    EXPECT_EQ(run(caller, &Client::validate, claim).code(), Code::kConflict);
    EXPECT_EQ(read_at(caller, *snapshot, array, kGroup).code(), Code::kSnapshotLost);
  }
}

TEST_F(Restores, APausedCallersSnapshotOutlastsRestartsOfEveryNode) {
  const Caller caller = connect("");
  const ArrayId array = create(caller, "a");
  ASSERT_THAT(fill(caller, array, kGroup, 5), IsOk());
  const auto snapshot = run(caller, &Client::snapshot, Scope{{array, {kGroup}}},
                            blocks::HandleLengths{}, std::optional<CallId>());
  world.run_for(2s);
  caller.process.pause();
  ASSERT_THAT(fill(connect(""), array, kGroup, 6), IsOk());
  for (int restarts = 0; restarts < 2; ++restarts) {
    world.run_for(1s);
    restart_on({});
    world.run_for(20s);
  }
  caller.process.resume();
  EXPECT_THAT(read_at(caller, *snapshot, array, kGroup), Gives(5));
}

TEST_F(Restores, SettleRulesOutATryThatBeganInTheLostHistory) {
  const Caller caller = connect("");
  const ArrayId array = create(caller, "a");
  const Images monday = restart_on({});
  for (int round = 0; round < 4; ++round) {
    const std::string name = "day " + std::to_string(round);
    for (int write = 0; write < 30; ++write) {
      for (std::uint32_t group = 0; group < first.groups.size(); ++group)
        ASSERT_THAT(add(caller, array, GroupId{group}, 1), IsOk());
    }
    ASSERT_THAT(run(caller, &Client::settle, name), Gives(false));
    const std::uint64_t begun = run(caller, &Client::ask_step, name)->begun;
    restart_on(monday);
    ASSERT_THAT(run(caller, &Client::settle, name), Gives(false));
    Commit commit = patching(caller.client.begin({}, name), array, {kGroup}, 7);
    commit.step.begun = begun;
    EXPECT_EQ(run(caller, &Client::commit, std::move(commit)).code(), Code::kRuledOut);
  }
}

class RestoredLengths : public Restores {
 protected:
  static constexpr GroupId kAdded{1};

  void SetUp() override {
    Restores::SetUp();
    caller.emplace(connect(""));
    const catalog::LayoutSpec line{
        .extents = {1, 1, 1, 4}, .block = {1, 1, 1, 4}, .deal = {.cell = {0, 0, 0, 1}, .run = 1}};
    array = run(*caller, &Client::create, catalog::ArrayInfo{.name = "a", .layout = line})->id;
    monday = restart_on({});
  }

  Commit claim(const std::string& label, Index length) {
    const std::string step = extension(label);
    Commit commit = patching(caller->client.begin({}, step), array, {kAdded}, 7);
    commit.extends = array;
    const catalog::Decider decider{step, commit.transaction.id};
    EXPECT_THAT(run(*caller, &Client::amend, catalog::Amend{array, 4, length, {}, {}, decider}),
                IsOk());
    return commit;
  }
  void extend(const std::string& step, Index length) {
    ASSERT_THAT(run(*caller, &Client::commit, claim(step, length)), IsOk());
  }

  // What becomes of each use of a handle of this length. None changes a value of 7.
  void expect_uses(Index length, Code code) {
    SCOPED_TRACE(length);
    using Kind = blocks::ElementOp::Kind;
    for (const Kind kind : {Kind::kRead, Kind::kWrite}) {
      blocks::ElementOp element = op(kind, array, kAdded, 7);
      element.handle.length = length;
      EXPECT_EQ(run(*caller, &Client::element, kAdded, element).code(), code);
    }
    const blocks::HandleLengths lengths{{array, length}};
    const Scope scope{{array, {kGroup, kAdded}}};
    EXPECT_EQ(run(*caller, &Client::snapshot, scope, lengths, std::nullopt).code(), code);
    for (const GroupId home : {kGroup, kAdded}) {
      Commit commit = patching(caller->client.begin(home), array, {kAdded}, 7);
      commit.lengths = lengths;
      EXPECT_EQ(run(*caller, &Client::commit, std::move(commit)).code(), code);
    }
  }

  std::optional<Caller> caller;
  ArrayId array{};
  Images monday;
};

TEST_F(RestoredLengths, NothingIsWrittenBeyondAnArrayThatHasBecomeShorter) {
  extend("tuesday", 8);
  expect_uses(8, Code::kOk);
  restart_on(monday);

  expect_uses(8, Code::kDenied);
  EXPECT_THAT(get(*caller, array, kAdded), Gives(0));
  expect_uses(4, Code::kOk);
  extend("wednesday", 8);
  expect_uses(8, Code::kOk);
}

TEST_F(RestoredLengths, OnlyLengthsOfThisHistoryPassInALastBlock) {
  extend("tuesday", 6);
  for (const Index length : {4, 6}) expect_uses(length, Code::kOk);
  for (const Index length : {5, 7, 8}) expect_uses(length, Code::kDenied);
}

TEST_F(RestoredLengths, AnothersClaimCountsOnlyOnceItHasCommitted) {
  Commit commit = claim("tuesday", 8);
  expect_uses(8, Code::kDenied);
  ASSERT_THAT(run(*caller, &Client::commit, std::move(commit)), IsOk());
  expect_uses(8, Code::kOk);
}

TEST_F(RestoredLengths, AnExtensionWhoseClaimWasForgottenIsNotSaved) {
  Commit commit = claim("tuesday", 8);
  restart_on(monday);
  EXPECT_EQ(run(*caller, &Client::commit, std::move(commit)).code(), Code::kConflict);
  EXPECT_THAT(get(*caller, array, kAdded), Gives(0));
}

TEST_F(Restores, KnownLengthsOutlastAnElectionOfTheCatalog) {
  const Caller caller = connect("");
  const ArrayId array = create(caller, "a");
  restart_on({});
  world.run_for(3s);
  const GroupId group{4};
  ASSERT_EQ(first.groups[number(group)].front(), NodeId{2});
  blocks::ElementOp increment = op(blocks::ElementOp::Kind::kFetchAdd, array, group, 1);
  increment.handle.length = 1;
  ASSERT_THAT(run(caller, &Client::element, group, increment), IsOk());
  int questions = 0;
  world.on_request = [&](sim::Process&, const net::Request& request) {
    questions += request.method == catalog::ReadLengths::kMethod ? 1 : 0;
  };
  crash(first.catalog.front());
  world.run_for(8s);
  EXPECT_THAT(run(caller, &Client::element, group, increment), Gives(1));
  world.on_request = nullptr;
  EXPECT_EQ(questions, 0);
}

TEST_F(Restores, ALongerLogOfAHistoryThatWasLeftBehindIsKeptApart) {
  const GroupId group = kGroup;
  const ArrayId array = create(connect(""), "a");
  const Images monday = restart_on({});
  const Caller caller = connect("");
  for (int write = 0; write < 40; ++write) ASSERT_THAT(fill(caller, array, group, 2), IsOk());
  const Images tuesday = restart_on(monday);
  ASSERT_THAT(fill(connect(""), array, group, 3), IsOk());

  for (const auto& [node, folder] : tuesday) {
    restart_on({{node, folder}});
    vouch_for(first.catalog);
    EXPECT_TRUE(servers.at(node)->host().status().at(number(group)).is_astray);
    empty(node);
    accept_arrays();
    EXPECT_THAT(get(connect(""), array, group), Gives(3));
    world.run_for(5s);
    EXPECT_THAT(servers.at(node)->status().incomplete, testing::IsEmpty());
  }
}

}  // namespace
}  // namespace tarn::store
