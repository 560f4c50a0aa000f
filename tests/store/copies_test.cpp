// Nodes that start on copies of their stores, and copies that are adopted.
#include "store/fixture.hpp"
#include "store/server/origin.hpp"

namespace tarn::store {
namespace {

class Copies : public StoreTest {
 protected:
  using Backup = std::map<NodeId, sim::Disk::Image>;

  void SetUp() override {
    found({0, 1, 2});
    array = create(connect(""), "a");
    add_everywhere(1, 0);
    monday = back_up();
  }

  Backup back_up() {
    world.run_for(1s);
    Backup all;
    for (const NodeId node : three) all[node] = disk(node).image();
    return all;
  }

  void put_back(const Backup& backup, const std::vector<NodeId>& nodes) {
    for (const NodeId node : nodes) {
      if (servers.contains(node)) crash(node);
      disk(node).restore_copy(backup.at(node));
    }
  }

  void restart(const std::vector<NodeId>& nodes) {
    for (const NodeId node : nodes) {
      if (servers.contains(node)) crash(node);
    }
    for (const NodeId node : nodes) start_node(node);
    world.run_for(3s);
  }

  // Nothing shows that the other two stores were not rolled back.
  void restart_all() {
    restart(three);
    expect_all_to_wait();
    vouch();
    world.run_for(3s);
  }

  void add_everywhere(blocks::Bits amount, blocks::Bits expected) {
    const Caller caller = connect("");
    for (std::uint32_t group = 0; group < first.groups.size(); ++group)
      EXPECT_THAT(add(caller, array, GroupId{group}, amount), Gives(expected)) << group;
  }

  void expect_all_to_wait() {
    for (const auto& [node, server] : servers) {
      for (const auto& replica : server->host().status())
        EXPECT_EQ(replica.role, replication::Role::kRecovering) << number(node);
    }
  }

  void recover(bool accept_loss) {
    sim::Process& process = world.start_client("");
    for (const auto& [node, server] : servers)
      net::call(process, {node}, server::ForceRecovery{accept_loss}, {}, [](const auto&) {});
    world.run_for(4s);
  }

  const std::vector<NodeId> three{NodeId{0}, NodeId{1}, NodeId{2}};
  const std::vector<NodeId> two{NodeId{0}, NodeId{1}};
  ArrayId array{};
  Backup monday;
};

TEST_F(Copies, OneAtATimeCatchUpAndBecomeOriginals) {
  for (const NodeId node : three) {
    add_everywhere(1, 1 + number(node));
    put_back(monday, {node});
    node == NodeId{1} ? restart_all() : restart({node});
    EXPECT_THAT(server::provenance_of(disk(node)), Gives(server::Provenance::kOriginal));
  }
  restart(three);
  add_everywhere(0, 4);
}

TEST_F(Copies, OfMostStoresWaitThoughTheyRestartOrAreVouchedFor) {
  crash(NodeId{2});
  add_everywhere(1, 1);
  put_back(monday, two);
  for (const auto& nodes : {two, three, three}) {
    restart(nodes);
    recover(false);
    world.run_for(2 * kRepairAfter);
    expect_all_to_wait();
  }
}

TEST_F(Copies, AreKnownByTheirLogsIfTheirEmptyFilesWereLeftBehind) {
  put_back(monday, three);
  for (const NodeId node : three) {
    for (const char* prefix : {"origin.", "founding."})
      ASSERT_THAT(disk(node).remove(disk(node).list(prefix)->at(0)), IsOk());
  }
  for (int starts = 0; starts < 2; ++starts) {
    restart(three);
    expect_all_to_wait();
  }
}

TEST_F(Copies, AreBetterThanNothingOnceALossIsAccepted) {
  put_back(monday, three);
  for (const NodeId node : two) disk(node).wipe();
  restart(three);
  const LogIndex applied = servers.at(NodeId{2})->host().applied_index(GroupId{0});
  recover(true);
  EXPECT_GT(servers.at(NodeId{0})->host().applied_index(GroupId{0}), applied);
  for (const auto& replica : servers.at(NodeId{0})->host().status())
    EXPECT_GT(replication::epoch_of(replica.term), 0);
}

TEST_F(Copies, ThatWereAdoptedServeAndTheirOwnCopiesDoNot) {
  add_everywhere(1, 1);
  put_back(monday, three);
  adopt(three);
  const Backup never_started = back_up();
  restart(three);
  add_everywhere(5, 1);
  restart(three);
  add_everywhere(0, 6);
  put_back(never_started, three);
  restart(three);
  expect_all_to_wait();
}

TEST_F(Copies, ThatWereAdoptedResumeBesideALongerOneThatWasNot) {
  const Caller caller = connect("");
  world.run_for(1s);
  for (const NodeId node : {NodeId{1}, NodeId{2}}) crash(node);
  caller.client.element(GroupId{0}, op(blocks::ElementOp::Kind::kWrite, array, GroupId{0}, 1),
                        [](const auto&) {});
  world.run_for(100ms);
  caller.process.crash();
  const replication::ReplicaStatus leader = servers.at(NodeId{0})->host().status().front();
  ASSERT_GT(leader.last_index, leader.commit_index);
  put_back(back_up(), three);
  adopt(three);
  put_back(back_up(), {NodeId{0}});
  restart(three);
  add_everywhere(0, 1);
}

TEST_F(Copies, OfTwoAgesWaitIfMostAreTheOlderUntilALossIsAccepted) {
  add_everywhere(1, 1);
  restart(three);
  const Backup tuesday = back_up();
  put_back(tuesday, three);
  put_back(monday, {NodeId{0}});
  adopt(three);
  restart(three);
  add_everywhere(0, 2);

  put_back(tuesday, three);
  put_back(monday, two);
  adopt(three);
  for (int starts = 0; starts < 2; ++starts) {
    restart(three);
    recover(false);
    expect_all_to_wait();
  }
  recover(true);
  EXPECT_EQ(get(connect(""), array, GroupId{0}).code(), Code::kDenied);
  accept_arrays();
  add_everywhere(0, 2);
}

TEST_F(Copies, ThatWereAdoptedLetInNoLaterBackupNorAnyNodeThatWasAddedSince) {
  const std::vector<NodeId> added{NodeId{3}, NodeId{4}};
  for (const int machine : {3, 4}) {
    ASSERT_THAT(run(connect(""), &Client::change_members, start_new_node(machine), std::nullopt),
                IsOk());
  }
  world.run_for(30s);
  add_everywhere(100, 1);
  const Backup tuesday = back_up();
  for (const NodeId node : added) crash(node);
  put_back(monday, three);
  adopt(three);
  restart(three);
  for (const NodeId node : added)
    EXPECT_THAT(try_to_start(node).message, testing::HasSubstr("adopted"));
  for (const NodeId node : three) {
    add_everywhere(1, 1 + number(node));
    put_back(tuesday, {node});
    EXPECT_EQ(try_to_start(node).code, Code::kInvalid);
    ASSERT_THAT(disk(node).remove(disk(node).list("founding.")->at(0)), IsOk());
    EXPECT_EQ(try_to_start(node).code, Code::kInvalid);
    disk(node).wipe();
    restart_all();
    EXPECT_THAT(servers.at(node)->status().incomplete, testing::IsEmpty());
  }

  // The added nodes' folders are whole, so the restore can be undone.
  const std::vector<NodeId> all{NodeId{0}, NodeId{1}, NodeId{2}, NodeId{3}, NodeId{4}};
  put_back(tuesday, three);
  adopt(all);
  restart(all);
  add_everywhere(0, 101);
}

}  // namespace
}  // namespace tarn::store
