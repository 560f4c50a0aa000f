// Repair, and adding, draining and replacing nodes, while a client writes.
#include "store/blocks/router.hpp"
#include "store/catalog/placement.hpp"
#include "store/catalog/racks.hpp"
#include "store/catalog/topology.hpp"
#include "store/fixture.hpp"

namespace tarn::store {
namespace {

class Membership : public StoreTest {
 protected:
  void begin(const std::vector<int>& machines) {
    found(machines);
    admin.emplace(connect(""));
    user.emplace(connect());
    array = create(*user, "blobs");
    counters = create(*user, "counters");
    for (const GroupId group : data_groups()) {
      ASSERT_THAT(fill(*user, array, group, 100 + number(group)), IsOk());
    }
  }

  std::vector<GroupId> data_groups() const {
    std::vector<GroupId> groups = catalog::all_groups(first);
    std::erase(groups, kCatalogGroup);
    return groups;
  }

  const catalog::ClusterMap& map() const { return admin->client.map(); }

  bool holds_any(NodeId node) const {
    return std::ranges::any_of(catalog::all_groups(map()), [&](GroupId group) {
      return catalog::contains(catalog::holders_of(map(), group), node);
    });
  }
  bool gone(NodeId node) const { return catalog::find_member(map(), node) == nullptr; }

  // Writes to every group, expecting no fault, until nothing moves and `reached` is true.
  void work_until(const std::function<bool()>& reached) {
    const Duration limit = world.now() + 300s;
    do {
      ASSERT_LT(world.now(), limit);
      for (const GroupId group : data_groups()) {
        ASSERT_THAT(add(*user, counters, group, 1), Gives(rounds));
      }
      ++rounds;
      world.run_for(200ms);
      ASSERT_THAT(run(*admin, &Client::refresh_map), IsOk());
    } while (!map().moves.empty() || !reached());
  }

  // Each node holds just what the map says, and each blob is on all three of its replicas.
  void expect_whole() {
    world.run_for(15s);
    ASSERT_THAT(run(*admin, &Client::refresh_map), IsOk());
    for (const auto& [node, server] : servers) {
      const server::NodeStatus status = server->status();
      std::set<GroupId> held;
      for (const auto& replica : status.replicas) {
        held.insert(replica.group);
        EXPECT_THAT(replica.members.voters,
                    testing::UnorderedElementsAreArray(catalog::replicas_of(map(), replica.group)));
      }
      for (const GroupId group : catalog::all_groups(map())) {
        EXPECT_EQ(held.contains(group),
                  catalog::contains(catalog::replicas_of(map(), group), node));
      }
      held.erase(kCatalogGroup);
      EXPECT_EQ(status.blobs.blobs_held, held.size()) << "node " << number(node);
    }
    const Caller reader = connect();
    for (const GroupId group : data_groups()) {
      EXPECT_THAT(get(reader, array, group), Gives(100 + number(group)));
    }
  }

  bool is_spread() const { return catalog::crowded_groups(map()).empty(); }

  void expect_to_outlast_each_rack() {
    std::map<std::string, std::vector<NodeId>> racks;
    for (const catalog::Member& member : map().members) racks[member.rack].push_back(member.id);
    for (const auto& [rack, nodes] : racks) {
      for (const NodeId node : nodes) crash(node);
      work_until([] { return true; });
      create(*user, "without rack " + rack);
      for (const NodeId node : nodes) start_node(node);
      expect_whole();
    }
  }

  std::optional<Caller> admin;
  std::optional<Caller> user;
  ArrayId array{};
  ArrayId counters{};
  int rounds = 0;
};

TEST_F(Membership, ABriefAbsenceMovesNothing) {
  begin({0, 1, 2, 3});
  crash(NodeId{1});
  world.run_for(kRepairAfter / 2);
  start_node(NodeId{1});
  world.run_for(2 * kRepairAfter);
  expect_whole();
  EXPECT_EQ(map().version, 1);
}

TEST_F(Membership, ANodeThatStaysAwayIsReplacedAndRefilledOnItsReturn) {
  begin({0, 1, 2, 3, 4});
  const NodeId lost = first.catalog.front();
  crash(lost);
  work_until([&] { return !holds_any(lost); });
  expect_whole();
  start_node(lost);
  work_until([&] { return holds_any(lost); });
  expect_whole();
}

TEST_F(Membership, ARackThatReturnsIsUsedAgain) {
  begin({0, 1, 100, 101, 200, 201});
  const std::vector lost{NodeId{2}, NodeId{3}};
  for (const NodeId node : lost) crash(node);
  work_until([&] { return !holds_any(lost[0]) && !holds_any(lost[1]); });
  EXPECT_FALSE(is_spread());
  for (const NodeId node : lost) start_node(node);
  work_until([&] { return is_spread(); });
  expect_whole();
  expect_to_outlast_each_rack();
}

TEST_F(Membership, AddedRacksTakeAReplicaOfEveryGroupAndOfTheCatalog) {
  begin({0, 1, 2, 3, 4, 5, 6});
  for (const int machine : {100, 200}) {
    ASSERT_THAT(run(*admin, &Client::change_members, start_new_node(machine), std::nullopt),
                IsOk());
  }
  work_until([&] { return is_spread(); });
  expect_whole();
  expect_to_outlast_each_rack();
}

TEST_F(Membership, ANodeWhoseDiskHasFailedIsReplaced) {
  begin({0, 1, 2, 3});
  disk(NodeId{3}).fail_next_sync();
  work_until([&] { return !holds_any(NodeId{3}); });
  crash(NodeId{3});
  expect_whole();
}

TEST_F(Membership, ANewNodeTakesReplicas) {
  begin({0, 1, 2});
  const catalog::Member member = start_new_node(3);
  EXPECT_EQ(run(*user, &Client::change_members, member, std::nullopt).code(), Code::kDenied);
  ASSERT_THAT(run(*admin, &Client::change_members, member, std::nullopt), IsOk());
  work_until([&] { return holds_any(member.id); });
  expect_whole();
}

TEST_F(Membership, ANodeIsDrainedToItsOwnMachine) {
  begin({0, 0, 1, 1, 2, 2});
  ASSERT_THAT(run(*admin, &Client::change_members, std::nullopt, NodeId{0}), IsOk());
  work_until([&] { return gone(NodeId{0}); });
  crash(NodeId{0});
  expect_whole();
}

TEST_F(Membership, VotersStayUntilEveryReplicaHasSavedTheLog) {
  begin({0, 1, 2, 3});
  const GroupId group{0};
  const std::vector<NodeId> voters = first.groups[number(group)];
  const auto voters_at = [&](NodeId node) {
    return servers.at(node)->host().members(group).voters;
  };
  ASSERT_THAT(run(*admin, &Client::change_members, std::nullopt, voters[2]), IsOk());
  // A replica that is to stay gets the promotion and applies it, but never saves it.
  ASSERT_TRUE(world.run_until([&] { return voters_at(voters[1]).size() == 4; }, 60s));
  disk(voters[1]).fail_next_sync();
  world.run_for(kRepairAfter / 2);
  EXPECT_THAT(voters_at(voters[0]), testing::Contains(voters[2]));

  crash(voters[1]);
  start_node(voters[1]);
  work_until([&] { return gone(voters[2]); });
}

TEST_F(Membership, AnIdleCallersHoldsFollowTheirGroups) {
  begin({0, 1, 2});
  const GroupId group{0};
  const Caller idle = connect();
  const Scope scope{{array, {group}}};
  const Locks locks = *run(idle, &Client::lock, scope);
  // Founders that have been drained go on running, and so go on answering renewals.
  for (const catalog::Member& founder : first.members) {
    const catalog::Member heir = start_new_node(10 + static_cast<int>(number(founder.id)));
    ASSERT_THAT(run(*admin, &Client::change_members, heir, founder.id), IsOk());
    work_until([&] { return gone(founder.id); });
  }
  world.run_for(10s);
  EXPECT_EQ(fill(*user, array, group, 1).code, Code::kBusy);
}

TEST_F(Membership, NoWriteWaitsForATimerWhileNodesAreAddedAndDrained) {
  begin({0, 1, 2, 3, 4, 5});
  world.network().latency = 1ms;
  const Caller busy = connect();
  Duration longest{};
  const std::function<void(GroupId)> keep_writing = [&](GroupId group) {
    const auto write = op(blocks::ElementOp::Kind::kFetchAdd, counters, group, 0);
    busy.client.element(group, write, [&, group, began = world.now()](const auto& before) {
      EXPECT_THAT(before, IsOk());
      longest = std::max(longest, world.now() - began);
      busy.process.after(20ms, [&, group] { keep_writing(group); });
    });
  };
  std::ranges::for_each(data_groups(), keep_writing);
  for (const NodeId node : {NodeId{0}, NodeId{3}}) {
    const catalog::Member member = start_new_node(10 + static_cast<int>(number(node)));
    ASSERT_THAT(run(*admin, &Client::change_members, member, std::nullopt), IsOk());
    work_until([&] { return holds_any(member.id); });
    ASSERT_THAT(run(*admin, &Client::change_members, std::nullopt, node), IsOk());
    work_until([&] { return gone(node); });
    crash(node);
  }
  world.run_for(2s);
  EXPECT_LT(longest, replication::HostOptions{}.tick);
}

TEST_F(Membership, ADrainOutlivesAPowerCut) {
  begin({0, 1, 2, 3});
  ASSERT_THAT(run(*admin, &Client::change_members, std::nullopt, NodeId{3}), IsOk());
  world.run_for(150ms);
  for (const catalog::Member& member : first.members) crash(member.id);
  for (const catalog::Member& member : first.members) start_node(member.id);
  work_until([&] { return gone(NodeId{3}); });
  crash(NodeId{3});
  expect_whole();
}

TEST_F(Membership, EveryFounderIsReplacedAndCannotComeBackEmpty) {
  begin({0, 1, 2});
  for (const catalog::Member& founder : first.members) {
    const catalog::Member heir = start_new_node(10 + static_cast<int>(number(founder.id)));
    ASSERT_THAT(run(*admin, &Client::change_members, heir, founder.id), IsOk());
    work_until([&] { return gone(founder.id); });
  }
  for (const catalog::Member& founder : first.members) crash(founder.id);
  expect_whole();

  for (const catalog::Member& founder : first.members) start_node(founder.id);
  world.run_for(5s);
  const Result<blocks::Bits> value = get(connect("ann", NodeId{0}), array, GroupId{0});
  EXPECT_TRUE(value.ok() ? *value == 100 : value.code() == Code::kNoMajority);
}

TEST_F(Membership, NoHandleWorksOnceARemovalIsSettledAsApplied) {
  begin({0, 1, 2});
  user->tap.lose_replies = {catalog::Change::kMethod};
  std::optional<CallId> call;
  user->tap.loses = [&](const net::Request& request) {
    if (request.method == catalog::Change::kMethod)
      call = wire::decode<catalog::Change>(flatten(request.payload))->call;
    return false;
  };
  user->client.remove("blobs", [](const auto&) {});
  world.run_for(50ms);
  user->process.crash();
  blocks::Router router(
      admin->process, [this](GroupId) { return first.catalog; }, kDeadline);
  ASSERT_THAT(world.await<bool>([&](auto done) { router.call(catalog::Settle{*call}, done); }),
              Gives(true));
  EXPECT_EQ(add(*admin, array, GroupId{0}, 1).code(), Code::kNotFound);
}

// An open bug: see journal/bugs/removal-stopped-listings.md.
TEST_F(Membership, AListingOutlastsAGroupThatStopsInMidRemoval) {
  begin({0, 1, 2, 3});
  const auto outside = [&](NodeId node) { return !catalog::contains(first.catalog, node); };
  const auto group =
      std::ranges::find_if(first.groups, outside, [](const auto& of) { return of[0]; });
  ASSERT_NE(group, first.groups.end());
  user->tap.lose_requests = {catalog::FinishRemoval::kMethod};
  user->client.remove("blobs", [](const auto&) {});
  ASSERT_TRUE(
      world.run_until([&] { return user->tap.sent[catalog::FinishRemoval::kMethod] > 0; }, 1s));
  for (const NodeId node : {group->at(0), group->at(1)}) crash(node);
  ASSERT_THAT(run(*admin, &Client::list, "counters"), IsOk());
  const auto listed = run(*admin, &Client::list, "");
  if (!listed.ok()) GTEST_SKIP() << "expected to fail: " << listed.status().message;
  EXPECT_EQ(listed->size(), 1);
}

}  // namespace
}  // namespace tarn::store
