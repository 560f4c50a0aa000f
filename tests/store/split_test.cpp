// What is under way when groups split. The simulator adds faults to all of this.
#include "base/layout/layout.hpp"
#include "cli/loss_plan.hpp"
#include "store/catalog/placement.hpp"
#include "store/catalog/tiers.hpp"
#include "store/fixture.hpp"

namespace tarn::store {
namespace {

using blocks::Bits;

class Splitting : public StoreTest {
 protected:
  static constexpr BlockNumber kBlocks = 24;

  explicit Splitting(const replication::HostOptions& options = {}) {
    log_options = options;
    split_after = 1s;
    found({0, 1, 2});
    user.emplace(connect(""));
    catalog::ArrayInfo wanted{.name = "a", .type = kShape.type, .layout = spec()};
    array = run(*user, &Client::create, wanted)->id;
  }

  static catalog::LayoutSpec spec() {
    return {.extents = {1, 1, 1, kBlocks * 4096},
            .block = {1, 1, 1, 4096},
            .grid = {1, 1, 1, 3},
            .shares = 3,
            .groups_per_share = 2};
  }

  void add_nodes() {
    std::vector<catalog::Member> added;
    for (int machine = 3; machine < 12; ++machine) added.push_back(start_new_node(machine));
    ASSERT_THAT(run(connect(""), &Client::add_members, added, std::nullopt), IsOk());
  }

  const catalog::ClusterMap& map() { return servers.at(NodeId{0})->map(); }

  void grow() {
    add_nodes();
    world.run_for(60s);
    ASSERT_EQ(map().last_tier().count, kBlocks);
    ASSERT_THAT(map().moves, testing::IsEmpty());
  }

  blocks::ElementOp raising(BlockNumber block, Bits amount) const {
    return {blocks::ElementOp::Kind::kFetchAdd, array, kShape, block, 0, amount};
  }

  Result<Bits> raise(const Caller& caller, BlockNumber block, Bits amount) {
    return world.await<Bits>(
        [&](auto done) { caller.client.element_in(layout, raising(block, amount), done); });
  }

  // The node is down from the moment that the split begins, and the added ones are down after it,
  // so that no child can leave the node.
  void split_without(NodeId node) {
    add_nodes();
    const auto has_begun = [](const auto& up) { return !up.second->map().splits.firsts.empty(); };
    ASSERT_TRUE(world.run_until([&] { return std::ranges::any_of(servers, has_begun); }, 10s));
    crash(node);
    for (std::uint32_t added = 3; added < 12; ++added) crash(NodeId{added});
    ASSERT_TRUE(world.run_until(
        [&] { return !map().splits.firsts.empty() && map().splits.under_way.empty(); }, 10s));
  }

  const layout::Layout layout{spec()};
  std::optional<Caller> user;
  ArrayId array{};
};

TEST_F(Splitting, MakesNoWriteWaitForATimer) {
  world.network().latency = 1ms;
  Duration longest{};
  std::array<Bits, kBlocks> counts{};
  const std::function<void(BlockNumber)> keep_writing = [&](BlockNumber block) {
    user->client.element_in(layout, raising(block, 1),
                            [&, block, began = world.now()](const Result<Bits>& before) {
                              EXPECT_THAT(before, Gives(counts.at(block)++));
                              longest = std::max(longest, world.now() - began);
                              user->process.after(20ms, [&, block] { keep_writing(block); });
                            });
  };
  for (BlockNumber block = 0; block < kBlocks; ++block) keep_writing(block);
  add_nodes();
  ASSERT_TRUE(world.run_until([&] { return !map().moves.empty(); }, 10s));
  ASSERT_EQ(map().last_tier().count, kBlocks);
  EXPECT_LT(longest, 100ms);
  user->process.crash();
}

TEST_F(Splitting, KeepsASnapshotWhereverItsBlocksGo) {
  ASSERT_THAT(raise(*user, 7, 5), Gives(0));
  const auto snapshot = run(*user, &Client::snapshot, Scope{{array, layout.groups()}},
                            blocks::HandleLengths{}, std::nullopt);
  const Caller other = connect("");
  ASSERT_THAT(raise(other, 7, 1), Gives(5));
  ASSERT_THAT(raise(other, 8, 1), Gives(0));
  grow();
  ASSERT_THAT(raise(other, 7, 1), Gives(6));
  world.run_for(10s);

  const LogIndex at = snapshot->index.at(layout.group_of(7));
  const auto contents = world.await<std::vector<blocks::BlockContents>>(
      [&](auto done) { user->client.read_in(layout, at, array, {7}, done); });
  ASSERT_THAT(contents, IsOk());
  EXPECT_THAT(contents->front().patch.values, testing::ElementsAre(5));
  for (const BlockNumber block : {6, 7, 8}) {
    Unchanged claim{snapshot->index};
    claim.blocks[array].add(block);
    EXPECT_EQ(run(*user, &Client::validate, claim).code(),
              block == 6 ? Code::kOk : Code::kConflict);
  }
}

TEST_F(Splitting, EndsBesideAReplacementThatHoldsAParent) {
  const std::string pending = ".pending/0123456789abcdef01234567";
  const catalog::ArrayInfo wanted{.name = pending, .type = kShape.type, .layout = spec()};
  ASSERT_THAT(run(*user, &Client::create, wanted), IsOk());
  Unchanged reads{run(*user, &Client::snapshot, Scope{{array, layout.groups()}},
                      blocks::HandleLengths{}, std::nullopt)
                      ->index};
  reads.blocks[array].add(0, kBlocks);
  user->tap.loses = [&](const net::Request& request) {
    return request.method == catalog::Change::kMethod && map().splits.under_way.empty();
  };
  std::optional<Code> outcome;
  user->client.publish({{{pending, "a"}}, {{{array, spec().length()}}}}, reads,
                       [&](const Result<Nothing>& result) { outcome = result.code(); });
  grow();
  EXPECT_EQ(outcome, Code::kOk);
  EXPECT_THAT(map().splits.under_way, testing::IsEmpty());
  for (BlockNumber block = 0; block < kBlocks; ++block)
    EXPECT_EQ(raise(*user, block, 1).code(), Code::kNotFound);
}

TEST_F(Splitting, KeepsALockUntilItIsDropped) {
  Result<Locks> locks = run(*user, &Client::lock, Scope{{array, layout.groups()}});
  grow();
  bool is_written = false;
  connect("").client.element_in(layout, raising(7, 1),
                                [&](const Result<Bits>& before) { is_written = before.ok(); });
  world.run_for(10s);
  EXPECT_FALSE(is_written);
  locks->hold.reset();
  world.run_for(500ms);
  EXPECT_TRUE(is_written);
}

TEST_F(Splitting, AppliesAWriteOnceWhoseRepliesWereLostAcrossIt) {
  add_nodes();
  user->tap.lose_replies = {blocks::Element::kMethod};
  std::optional<Result<Bits>> before;
  user->client.element_in(layout, raising(7, 1), [&](Result<Bits> given) { before = given; });
  ASSERT_TRUE(world.run_until([&] { return !map().moves.empty(); }, 4s));
  user->tap.lose_replies.clear();
  ASSERT_TRUE(world.run_until([&] { return before.has_value(); }, 4s));
  EXPECT_THAT(*before, Gives(0));
  EXPECT_THAT(raise(*user, 7, 0), Gives(1));
}

TEST_F(Splitting, RemembersNamesAndRefusesACommitFromBefore) {
  const auto named = [&](const std::string& name) {
    Commit commit = patching(user->client.begin({}, name), array, {GroupId{0}}, 3);
    commit.step.arrays[array] = "a";
    return commit;
  };
  ASSERT_THAT(run(*user, &Client::commit, named("first")), IsOk());
  grow();
  EXPECT_EQ(run(*user, &Client::commit, named("second")).code(), Code::kSplit);
  EXPECT_THAT(run(*user, &Client::settle, "first"), Gives(true));
  EXPECT_THAT(run(*user, &Client::settle, "second"), Gives(false));
  EXPECT_TRUE(run(*user, &Client::ask_step, "first")->is_saved);
  EXPECT_THAT(raise(*user, 0, 0), Gives(3));
}

TEST_F(Splitting, GoesOnWithAVoterDownAndOutlastsTheLossOfAnotherDisk) {
  ASSERT_THAT(raise(*user, 7, 5), Gives(0));
  add_nodes();
  ASSERT_TRUE(world.run_until([&] { return !map().splits.firsts.empty(); }, 10s));
  crash(NodeId{2});
  EXPECT_THAT(raise(*user, 7, 1), Gives(5));
  ASSERT_TRUE(world.run_until([&] { return map().splits.under_way.empty(); }, 10s));
  start_node(NodeId{2});
  world.run_for(5s);
  crash(NodeId{1});
  disk(NodeId{1}).wipe();
  start_node(NodeId{1});
  EXPECT_THAT(raise(*user, 7, 1), Gives(6));
}

// If both other disks were lost at any such moment, an accepted loss would find the blocks nowhere.
TEST_F(Splitting, AVoterThatMissedItHoldsEveryBlockAtEachStepOfItsReturn) {
  const NodeId away{2};
  log_options.snapshot_after_bytes = 1;
  log_options.snapshot_chunk_bytes = 64;
  for (const NodeId node : {NodeId{0}, NodeId{1}, away}) crash(node);
  for (const NodeId node : {NodeId{0}, NodeId{1}, away}) start_node(node);
  for (BlockNumber block = 0; block < kBlocks; ++block)
    ASSERT_THAT(raise(*user, block, 5), Gives(0));
  split_without(away);
  world.run_for(15s);
  start_node(away);

  const auto holds_all = [&] {
    const std::map<GroupId, blocks::Estate> estates = servers.at(away)->estates();
    for (std::uint32_t child = 6; child < 6 + kBlocks; ++child) {
      const blocks::Estate& parent = estates.at(GroupId{(child - 6) / 4});
      if (!parent.is_undivided && !parent.is_unsettled &&
          servers.at(away)->host().applied_index(GroupId{child}) == 0)
        return false;
    }
    return true;
  };
  EXPECT_FALSE(world.run_until([&] { return !holds_all(); }, 15s));
  for (const auto& [group, estate] : servers.at(away)->estates()) {
    EXPECT_EQ(estate.is_undivided, map().last_tier().contains(group));
    EXPECT_FALSE(estate.is_unsettled);
  }
}

TEST_F(Splitting, AVoterThatMissedItCountsAsWholeBesideALostDisk) {
  ASSERT_THAT(raise(*user, 7, 5), Gives(0));
  split_without(NodeId{2});
  ASSERT_THAT(raise(*user, 7, 1), Gives(5));
  crash(NodeId{1});
  disk(NodeId{1}).wipe();
  start_node(NodeId{1});
  // It first hears of the children from the emptied node, which doesn't know whose they are.
  world.network().cut(sim::site_of(NodeId{0}), sim::site_of(NodeId{2}));
  start_node(NodeId{2});
  world.run_for(3s);
  world.network().heal();
  world.run_for(5s);
  const auto replicas = servers.at(NodeId{2})->host().status();
  EXPECT_EQ(std::ranges::count_if(replicas, &replication::ReplicaStatus::awaits_operator),
            map().groups.size() + 1);
  vouch();
  EXPECT_THAT(raise(*user, 7, 1), Gives(6));
}

// A voter that missed the split has no child yet to be vouched for. So one word to the originals
// leaves them waiting for an entry that only the copy has, and `tarn recover` must repeat it.
class SplittingBesideACopy : public Splitting, public testing::WithParamInterface<bool> {
 protected:
  static constexpr NodeId kCopied{1};

  cli::Survey survey() {
    cli::Survey found{.map = map(), .known_map = map()};
    for (const auto& [node, server] : servers)
      found.nodes.emplace(node, node::NodeStatus{.store = server->status()});
    for (const GroupId group : catalog::all_groups(found.map))
      found.groups.push_back(cli::survey_group(found, group));
    return found;
  }

  void give_word_to(const std::set<NodeId>& nodes) {
    for (const NodeId node : nodes)
      net::call(world.start_client(""), {node}, server::ForceRecovery{}, {}, [](const auto&) {});
    world.run_for(5s);
  }
};

TEST_P(SplittingBesideACopy, ThatHasTheLongestLogResumesWhenTheWordIsRepeated) {
  split_without(NodeId{2});
  for (BlockNumber block = 0; block < kBlocks; ++block)
    ASSERT_THAT(raise(*user, block, 5), Gives(0));
  crash(NodeId{0});
  for (BlockNumber block = 0; block < kBlocks; ++block)
    user->client.element_in(layout, raising(block, 0), [](const auto&) {});
  world.run_for(100ms);
  user->process.crash();
  crash(kCopied);
  disk(kCopied).restore_copy(disk(kCopied).image());
  for (const catalog::Member& member : first.members) start_node(member.id);
  world.run_for(5s);
  give_word_to({NodeId{0}, NodeId{2}});
  ASSERT_THAT(cli::describe_outage(survey()), testing::HasSubstr("run `tarn recover`"));
  for (const auto& [node, server] : servers) {
    const auto replicas = server->host().status();
    ASSERT_EQ(std::ranges::any_of(replicas, &replication::ReplicaStatus::awaits_operator),
              node == kCopied);
  }

  const bool is_copy_stopped = GetParam();
  if (is_copy_stopped) crash(kCopied);
  std::set<NodeId> asked;
  for (const cli::GroupSurvey& group : survey().groups) {
    if (group.can_be_vouched_for())
      std::ranges::copy(group.recovering(), std::inserter(asked, asked.end()));
  }
  EXPECT_EQ(asked.size(), servers.size());
  give_word_to(asked);
  EXPECT_EQ(cli::describe_outage(survey()), "");
  const Caller caller = connect("");
  for (BlockNumber block = 0; block < kBlocks; ++block)
    EXPECT_THAT(raise(caller, block, 0), Gives(5));
}

INSTANTIATE_TEST_SUITE_P(Stopped, SplittingBesideACopy, testing::Bool());

// Nobody would ever read what it saved.
TEST_F(Splitting, AParentThatBeginsAgainTakesNoWriteOfACallerWithAnOldMap) {
  grow();
  const auto found = std::ranges::find_if(map().groups, [&](const std::vector<NodeId>& nodes) {
    return std::ranges::find_first_of(nodes, map().catalog) == nodes.end();
  });
  const auto parent = static_cast<GroupId>(found - map().groups.begin());
  ASSERT_TRUE(catalog::is_retired(map(), parent));
  const std::vector<NodeId> voters(found->begin(), found->end());  // The map may be replaced.
  for (const NodeId node : voters) crash(node);
  for (const NodeId node : voters) disk(node).wipe();
  for (const NodeId node : voters) start_node(node);
  world.run_for(10s);
  const server::ForceRecovery request{.accept_loss = true, .lost_groups = {{parent, voters}}};
  const auto leader = [&] {
    return std::ranges::find_if(
        voters, [&](NodeId node) { return servers.at(node)->estates()[parent].leads; });
  };
  for (int tries = 0; !world.run_until([&] { return leader() != voters.end(); }, 200ms); ++tries) {
    ASSERT_LT(tries, 100);
    for (const auto& [node, server] : servers)
      net::call(user->process, {node}, request, {}, [](const auto&) {});
  }
  const ArrayId fresh = create(*user, "fresh");
  ASSERT_TRUE(servers.at(*leader())->estates()[parent].is_undivided);
  EXPECT_EQ(add(*user, fresh, parent, 1).code(), Code::kSplit);
}

TEST_F(Splitting, VouchingForVotersThatHaveYetToBearTheChildrenLosesNothing) {
  ASSERT_THAT(raise(*user, 0, 5), Gives(0));
  add_nodes();
  ASSERT_TRUE(world.run_until(
      [&] { return servers.at(NodeId{0})->host().applied_index(GroupId{6}) > 0; }, 10s));
  const std::vector others{NodeId{1}, NodeId{2}};
  for (const NodeId node : others) crash(node);
  world.run_for(100ms);
  crash(NodeId{0});
  // Node 0 calls them, and they reach nobody.
  for (const NodeId node : others) {
    for (const catalog::Member& peer : first.members)
      if (peer.id != node) world.network().cut(sim::site_of(node), sim::site_of(peer.id));
  }
  for (const catalog::Member& member : first.members) start_node(member.id);
  world.run_for(1s);
  for (const NodeId node : others) {
    ASSERT_TRUE(servers.at(node)->estates()[GroupId{0}].is_undivided);
    net::call(user->process, {node}, server::ForceRecovery{}, {}, [](const auto&) {});
  }
  world.run_for(1s);
  world.network().latency = 100ms;  // So that reports come before any election ends.
  world.network().heal();
  world.run_for(2s);
  world.network().latency = 1ms;
  world.run_for(5s);
  EXPECT_THAT(raise(*user, 0, 1), Gives(5));
}

TEST_F(Splitting, NodesThatReplayItWhileALossIsAcceptedResumeNoChildFromItsFirstState) {
  grow();
  for (BlockNumber block = 0; block < kBlocks; ++block)
    ASSERT_THAT(raise(*user, block, 5), Gives(0));
  world.run_for(2s);
  cli::Survey survey{.map = map(), .known_map = map()};
  for (const NodeId node : {NodeId{0}, NodeId{1}}) {
    crash(node);
    disk(node).wipe();
  }
  for (const NodeId node : {NodeId{0}, NodeId{1}}) start_node(node);
  world.run_for(2s);
  for (const auto& [node, server] : servers)
    survey.nodes.emplace(node, node::NodeStatus{.store = server->status()});
  for (const GroupId group : catalog::all_groups(survey.map))
    survey.groups.push_back(cli::survey_group(survey, group));
  const auto request = cli::plan_loss(survey);
  ASSERT_THAT(request, IsOk());
  sim::Process& admin = world.start_client("");
  for (int time = 0; time < 100; ++time) {
    for (const auto& [node, server] : servers)
      net::call(admin, {node}, *request, {}, [](const auto& /*groups*/) {});
    world.run_for(20ms);
  }
  world.run_for(10s);
  accept_arrays();
  const Caller caller = connect("");
  for (BlockNumber block = 0; block < kBlocks; ++block)
    EXPECT_THAT(raise(caller, block, 0), Gives(5));
  for (const GroupId group : catalog::all_groups(map())) {
    const auto leads = [&](const auto& up) {
      return up.second->host().leader_of(group) == up.first;
    };
    EXPECT_EQ(std::ranges::count_if(servers, leads), 1) << name_of(group);
  }
}

// If no entry is kept, an emptied node gets its replicas from snapshots.
class SplittingAndKeeping : public Splitting, public testing::WithParamInterface<bool> {
 protected:
  SplittingAndKeeping()
      : Splitting(GetParam() ? replication::HostOptions{}
                             : replication::HostOptions{.snapshot_after_bytes = 1}) {}
};
INSTANTIATE_TEST_SUITE_P(Entries, SplittingAndKeeping, testing::Bool());

// An accepted loss of some other group would let such replicas found a rival with no blocks.
TEST_P(SplittingAndKeeping, AnEmptiedNodeBeginsNoChildAgainWithItsFirstVoters) {
  grow();
  NodeId node{12};
  for (std::uint32_t parent = 0; parent < 6; ++parent)
    node = std::min(node, std::ranges::min(map().groups[parent]));
  ASSERT_LT(number(node), 3);
  crash(node);
  disk(node).wipe();
  start_node(node);
  const auto is_begun_again = [&](const replication::ReplicaStatus& replica) {
    return replica.group != kCatalogGroup && number(replica.group) >= 6 &&
           replica.last_index == 0 && !replica.members.voters.empty();
  };
  EXPECT_FALSE(world.run_until(
      [&] { return std::ranges::any_of(servers.at(node)->host().status(), is_begun_again); }, 10s));
  EXPECT_THAT(servers.at(node)->status().incomplete, testing::IsEmpty());
}

}  // namespace
}  // namespace tarn::store
