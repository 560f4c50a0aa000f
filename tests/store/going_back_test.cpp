// A catalog that resumes from a replica which had fallen behind.
#include "store/catalog/placement.hpp"
#include "store/catalog/topology.hpp"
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
  EXPECT_EQ(get(bob, secret, kElsewhere).code(), Code::kDenied);
  change(ChangeUser::Kind::kIssueKey, "ann");
  EXPECT_FALSE(servers.at(NodeId{5})->check_key("ann", ann.generation).ok());
}

TEST_F(GoingBack, TheMapThatRunningNodesRememberIsKeptAndLaterOnesReachThem) {
  const catalog::User ann = change(ChangeUser::Kind::kIssueKey, "ann");
  for (int key = 0; key < 10; ++key) change(ChangeUser::Kind::kIssueKey, "bob");
  lose_the_others(false);

  for (const auto& [node, server] : servers)
    EXPECT_THAT(server->check_key("ann", ann.generation), IsOk());
  change(ChangeUser::Kind::kRevokeKey, "ann");
  for (const auto& [node, server] : servers)
    EXPECT_EQ(server->check_key("ann", ann.generation).code, Code::kDenied);
}

}  // namespace
}  // namespace tarn::store
