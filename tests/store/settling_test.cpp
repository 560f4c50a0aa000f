// What settling a call's ID says after an accepted loss.
#include "store/fixture.hpp"

namespace tarn::store {
namespace {

// Node 5 will be all that is left of the group `lost`.
class Settling : public StoreTest {
 protected:
  Settling() {
    for (std::uint32_t group = 0; group < first.groups.size(); ++group) {
      const auto [least, most] = std::ranges::minmax(first.groups[group]);
      if (most <= NodeId{2}) kept = GroupId{group};
      if (least > NodeId{2}) lost = GroupId{group};
    }
    world.run_for(2s);
    crash(NodeId{5});
  }

  Caller found_and_connect() {
    found({0, 1, 2, 3, 4, 5});
    return connect("");
  }

  // It is applied, but the caller doesn't hear so.
  std::string unknown_commit(GroupId home, const std::vector<GroupId>& groups) {
    caller.tap.lose_replies = {blocks::Decide::kMethod, blocks::CommitAlone::kMethod};
    const Status status =
        run(caller, &Client::commit, patching(caller.client.begin(home), array, groups, 7))
            .status();
    caller.tap.lose_replies = {};
    EXPECT_EQ(status.code, Code::kOutcomeUnknown);
    EXPECT_THAT(run(caller, &Client::settle, call_in(status)), Gives(true));
    for (const GroupId group : groups) EXPECT_THAT(get(caller, array, group), Gives(7));
    return call_in(status);
  }

  void lose_the_others() {
    for (const NodeId node : {NodeId{3}, NodeId{4}}) {
      crash(node);
      disk(node).wipe();
    }
    for (const NodeId node : {NodeId{3}, NodeId{4}, NodeId{5}}) start_node(node);
    for (int round = 0; round < 3; ++round) {
      world.run_for(3s);
      for (const auto& [node, server] : servers)
        net::call(caller.process, {node}, server::ForceRecovery{true}, {}, [](const auto&) {});
    }
    world.run_for(10s);
    accept_arrays();
  }

  const Caller caller = found_and_connect();
  const ArrayId array = create(caller, "a");
  GroupId kept{};
  GroupId lost{};
};

TEST_F(Settling, FailsForACommitThatHasLostAPartButNotForALaterOne) {
  const std::string call = unknown_commit(kept, {kept, lost});
  lose_the_others();
  ASSERT_THAT(get(caller, array, lost), Gives(0));
  EXPECT_EQ(run(caller, &Client::settle, call).code(), Code::kInvalid);
  EXPECT_THAT(run(caller, &Client::settle, unknown_commit(kept, {kept, lost})), Gives(true));
}

TEST_F(Settling, FailsForACommitThatHasLostItsRecord) {
  const std::string call = unknown_commit(lost, {kept, lost});
  lose_the_others();
  ASSERT_THAT(get(caller, array, kept), Gives(7));
  EXPECT_EQ(run(caller, &Client::settle, call).code(), Code::kInvalid);
}

TEST_F(Settling, FailsForAnEditThatNamedLostValues) {
  const std::string pending = ".pending/" + std::string(24, '0');
  ASSERT_THAT(run(caller, &Client::rename, "a", pending), IsOk());
  ASSERT_THAT(add(caller, array, lost, 7), IsOk());
  caller.tap.lose_replies = {catalog::Change::kMethod};
  const auto publish = [&](auto done) { caller.client.publish({{{pending, "b"}}}, {}, done); };
  const std::string call = call_in(world.await(publish).status());
  caller.tap.lose_replies = {};
  ASSERT_THAT(run(caller, &Client::settle, call), Gives(true));
  lose_the_others();
  ASSERT_THAT(get(caller, array, lost), Gives(0));
  EXPECT_EQ(run(caller, &Client::settle, call).code(), Code::kInvalid);
}

TEST_F(Settling, AnswersForACommitInOneGroupThatIsKept) {
  const std::string call = unknown_commit(kept, {kept});
  lose_the_others();
  EXPECT_THAT(run(caller, &Client::settle, call), Gives(true));
}

TEST_F(Settling, AnswersForACommitInOneGroupThatIsLost) {
  const std::string call = unknown_commit(lost, {lost});
  lose_the_others();
  ASSERT_THAT(get(caller, array, lost), Gives(0));
  EXPECT_THAT(run(caller, &Client::settle, call), Gives(false));
}

}  // namespace
}  // namespace tarn::store
