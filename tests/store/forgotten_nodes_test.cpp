// The founders are rolled back in place, beside added nodes that hold groups of the lost history.
#include "base/layout/layout.hpp"
#include "store/fixture.hpp"

namespace tarn::store {
namespace {

using blocks::Bits;

class ForgottenNodes : public StoreTest {
 protected:
  static constexpr BlockNumber kBlocks = 24;

  // Every block is 0 in the snapshot, and 100 afterwards.
  void grow(bool is_snapshot_after_adding = false) {
    split_after = 2s;
    found({0, 1, 2});
    const Caller admin = connect("");
    const catalog::ArrayInfo wanted{.name = "a", .type = kShape.type, .layout = spec()};
    array = run(admin, &Client::create, wanted)->id;
    world.run_for(1s);
    if (!is_snapshot_after_adding) take_snapshot();
    members = {start_new_node(3), start_new_node(4)};
    ASSERT_THAT(run(admin, &Client::add_members, members, std::nullopt), IsOk());
    world.run_for(500ms);
    if (is_snapshot_after_adding) take_snapshot();
    world.run_for(20s);
    ASSERT_EQ(servers.at(founders[0])->map().last_tier().count, kBlocks);
    raise_all(100, 0);
  }

  void take_snapshot() {
    for (const NodeId node : founders) snapshot[node] = disk(node).image();
  }

  void roll_back() {
    for (const NodeId node : founders) {
      crash(node);
      disk(node).restore(snapshot.at(node));
    }
  }

  void start(const std::vector<NodeId>& nodes, Duration then) {
    for (const NodeId node : nodes) start_node(node);
    world.run_for(then);
  }

  static catalog::LayoutSpec spec() {
    return {.extents = {1, 1, 1, kBlocks * 4096},
            .block = {1, 1, 1, 4096},
            .grid = {1, 1, 1, 3},
            .shares = 3,
            .groups_per_share = 2};
  }

  Result<Bits> raise(const Caller& caller, BlockNumber block, Bits amount) {
    const blocks::ElementOp op{blocks::ElementOp::Kind::kFetchAdd, array, kShape, block, 0, amount};
    return world.await<Bits>([&](auto done) { caller.client.element_in(layout, op, done); });
  }

  void raise_all(Bits amount, Bits expected, std::optional<NodeId> near = {}) {
    const Caller caller = connect("", near);
    for (BlockNumber block = 0; block < kBlocks; ++block)
      ASSERT_THAT(raise(caller, block, amount), Gives(resumed.at(block) + expected))
          << "block " << block;
  }

  // The loss must be shown once, and nothing be lost after that.
  void expect_later_writes_to_stay(bool may_keep_either = false) {
    EXPECT_EQ(raise(connect(""), 0, 0).code(), Code::kDenied);
    accept_arrays();
    for (BlockNumber block = 0; block < kBlocks && may_keep_either; ++block) {
      const Result<Bits> value = raise(connect(""), block, 0);
      ASSERT_THAT(value, testing::AnyOf(Gives(0), Gives(100)));
      resumed.at(block) = *value;
    }
    ASSERT_NO_FATAL_FAILURE(raise_all(1, 0, added[0]));
    Bits count = 1;
    for (const NodeId node : founders) {
      crash(node);
      start({node}, 3s);
      ASSERT_NO_FATAL_FAILURE(raise_all(1, count++, node));
    }
  }

  const std::vector<NodeId> founders{NodeId{0}, NodeId{1}, NodeId{2}};
  const std::vector<NodeId> added{NodeId{3}, NodeId{4}};
  const layout::Layout layout{spec()};
  std::vector<catalog::Member> members;
  std::map<NodeId, sim::Disk::Image> snapshot;
  ArrayId array{};
  std::array<Bits, kBlocks> resumed{};
};

TEST_F(ForgottenNodes, ThatStartFirstResumeNoGroup) {
  grow();
  for (const NodeId node : added) crash(node);
  roll_back();
  start(added, 1s);
  for (const NodeId node : founders) start({node}, 2s);
  expect_later_writes_to_stay();
}

TEST_F(ForgottenNodes, ThatNeverStoppedServeNoProgram) {
  grow();
  roll_back();
  start(founders, 3s);
  expect_later_writes_to_stay();
}

TEST_F(ForgottenNodes, TeachNoEmptiedNode) {
  grow();
  roll_back();
  disk(founders[0]).wipe();
  start({founders[0]}, 2s);
  start({founders[1], founders[2]}, 0s);
  vouch(3s);
  world.run_for(3s);
  expect_later_writes_to_stay();
}

TEST_F(ForgottenNodes, AreFoundOutHoweverLateTheyReturn) {
  grow();
  for (const NodeId node : added) crash(node);
  const std::uint64_t lost_version = servers.at(founders[0])->map().version;
  roll_back();
  start(founders, 3s);
  const Caller admin = connect("");
  const std::vector others{start_new_node(5), start_new_node(6)};
  ASSERT_THAT(run(admin, &Client::add_members, others, std::nullopt), IsOk());
  world.run_for(20s);
  while (servers.at(founders[0])->map().version <= lost_version)
    ASSERT_THAT(run(admin, &Client::change_user, catalog::ChangeUser{.user = "ann"}), IsOk());
  start(added, 3s);
  expect_later_writes_to_stay();
}

TEST_F(ForgottenNodes, ThatAreAddedAgainServeOnlyFromEmptyFolders) {
  grow();
  for (const NodeId node : added) crash(node);
  roll_back();
  start(founders, 3s);
  ASSERT_THAT(run(connect(""), &Client::add_members, members, std::nullopt), IsOk());
  start(added, 20s);
  expect_later_writes_to_stay();
  for (const NodeId node : added) {
    EXPECT_THAT(servers.at(node)->status().log_health.message, testing::HasSubstr("gone back"));
    crash(node);
    disk(node).wipe();
  }
  start(added, 20s);
  for (const NodeId node : added) EXPECT_GT(servers.at(node)->status().replicas.size(), 3);
  raise_all(0, 4);
}

// Here the catalog knows the added nodes, and has forgotten only the split and the moves.
class ForgottenSplit : public ForgottenNodes,
                       public testing::WithParamInterface<std::tuple<bool, int>> {};

TEST_P(ForgottenSplit, IsRepeatedWithoutItsChildren) {
  const auto [do_added_restart, gap_ms] = GetParam();
  grow(true);
  roll_back();
  if (do_added_restart) {
    for (const NodeId node : added) crash(node);
    start(added, 1s);
  }
  for (const NodeId node : founders) start({node}, gap_ms * 1ms);
  world.run_for(20s);
  expect_later_writes_to_stay(true);
}

INSTANTIATE_TEST_SUITE_P(WhoeverStartsFirst, ForgottenSplit,
                         testing::Combine(testing::Bool(), testing::Values(0, 2000)));

}  // namespace
}  // namespace tarn::store
