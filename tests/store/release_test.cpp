// What the releases stored opens whole. release/README.md says how it was made.
#include <bit>
#include <filesystem>
#include <fstream>
#include <limits>
#include <sstream>

#include "base/layout/layout.hpp"
#include "store/fixture.hpp"

namespace tarn::store {
namespace {

using blocks::Bits;

// `cluster` is a folder of one of the archives.
void load(const std::string& cluster, NodeId node, sim::Disk& disk) {
  const auto folder = fmt::format("{}/{}/node-{}/store", RELEASE_DATA, cluster, number(node));
  for (const auto& entry : std::filesystem::directory_iterator(folder)) {
    std::ostringstream contents;
    contents << std::ifstream(entry.path()).rdbuf();
    const auto file = *disk.open(entry.path().filename(), {.create = true});
    EXPECT_THAT(file->write(0, std::as_bytes(std::span(contents.view()))), IsOk());
    EXPECT_THAT(file->sync(), IsOk());
  }
}

class Release : public StoreTest {
 protected:
  // Node 0 has the store of `others`.
  void start(const std::string& others = ".") {
    found({0, 0, 0}, [&](NodeId node, sim::Disk& disk) {
      load(node == NodeId{0} ? others : ".", node, disk);
    });
  }

  // `expected` gives the bits at each position, in row-major order.
  void expect_array(const Caller& caller, const std::string& name, Index size,
                    const std::function<Bits(Index)>& expected) {
    const auto array = run(caller, &Client::open, name);
    ASSERT_THAT(array, IsOk());
    const layout::Layout layout(array->layout);
    ASSERT_EQ(layout.size(), size);
    blocks::ElementOp read{.array = array->id, .shape = layout.block_shape(array->type)};
    for (read.block = 0; read.block < layout.block_count(); ++read.block) {
      for (read.offset = 0; read.offset < layout.block_elements(); ++read.offset) {
        const auto index = layout.index_of({read.block, read.offset});
        if (!layout.contains(index)) continue;
        ASSERT_THAT(
            world.await<Bits>([&](auto done) { caller.client.element_in(layout, read, done); }),
            Gives(expected(layout.position_of(index))))
            << name << layout.text_of(index);
      }
    }
  }

  void grow_and_expect_everything() {
    const Caller caller = connect("");
    std::vector<catalog::Member> added(9);
    for (catalog::Member& member : added) {
      member = start_new_node(0);
      member.machine = "127.0.0.1";  // As in its catalog.
    }
    ASSERT_THAT(run(caller, &Client::add_members, added, std::nullopt), IsOk());
    world.run_for(60s);
    ASSERT_THAT(run(caller, &Client::refresh_map), IsOk());
    EXPECT_EQ(caller.client.map().last_tier().count, 24);
    expect_everything();
  }

  void expect_everything() {
    const Caller caller = connect("");
    expect_array(caller, "field", Index{48} * 64, [](Index at) {
      return std::bit_cast<Bits>(at == 5 ? -1.0 : 270 + static_cast<double>(at) / 7);
    });
    expect_array(caller, "gaps", Index{6} * 16 * 32, [](Index at) {
      return std::bit_cast<std::uint32_t>(at % 11 == 0 ? std::numeric_limits<float>::quiet_NaN()
                                                       : static_cast<float>(at) / 3);
    });
    expect_array(caller, "counts", 3000, [](Index at) {
      return at * at - 100 + (at == 7 ? 1000 : 0) + (at % 500 == 0 ? 5 : 0);
    });
    expect_array(caller, "noise", 2000,
                 [](Index at) { return (at * at * 2654435761 >> 13) % 256; });
    expect_array(caller, "zeros", 100, [](Index) { return 0; });
    EXPECT_EQ(run(caller, &Client::open, "field")->attributes.at("units"), "K");
    EXPECT_EQ(run(caller, &Client::list, "")->size(), 5);
    EXPECT_TRUE(run(caller, &Client::ask_step, "first")->is_saved);
    EXPECT_TRUE(run(caller, &Client::ask_step, "second")->is_saved);
    EXPECT_FALSE(run(caller, &Client::ask_step, "third")->is_saved);
  }
};

TEST_F(Release, ItsDataOpensWholeAndAgainAfterNewWrites) {
  start();
  expect_everything();

  const Caller caller = connect("");
  const ArrayId added = create(caller, "added");
  for (const GroupId group : {GroupId{0}, GroupId{3}})
    ASSERT_THAT(fill(caller, added, group, 1), IsOk());
  ASSERT_THAT(run(caller, &Client::remove, "added"), Gives(true));
  for (const catalog::Member& member : first.members) crash(member.id);
  disk(NodeId{1}).wipe();
  for (const catalog::Member& member : first.members) start_node(member.id);
  vouch();
  world.run_for(5s);
  expect_everything();
}

TEST_F(Release, DataWithMarksAndNoOriginsOpensWholeAndAgainOnceItsCopyIsAdopted) {
  cluster_id = 1;
  found({0, 0, 0}, [](NodeId node, sim::Disk& disk) { load("9c2dd48/nodes", node, disk); });
  expect_everything();
  const std::vector<NodeId> nodes{NodeId{0}, NodeId{1}, NodeId{2}};
  for (const NodeId node : nodes) {
    crash(node);
    disk(node).restore_copy(disk(node).image());
  }
  adopt(nodes);
  for (const NodeId node : nodes) start_node(node);
  expect_everything();
}

// Its own adoptions kept the shares, and an upgrade must not end those.
TEST_F(Release, SealedDataOpensWholeAndKeepsItsSharesUntilAnAdoptionEndsThem) {
  cluster_id = 1;
  keep_deleted = 100s;
  wall_clock_error = std::chrono::years(20);
  found({0, 0, 0}, [](NodeId node, sim::Disk& disk) { load("9ccf3457", node, disk); });
  const std::vector<NodeId> nodes{NodeId{0}, NodeId{1}, NodeId{2}};
  const auto deleted = [&] { return run(connect(""), &Client::list_deleted, "")->size(); };
  for (const bool ends_shares : {false, true}) {
    for (const NodeId node : nodes) crash(node);
    adoption_ends_shares = ends_shares;
    adopt(nodes);
    for (const NodeId node : nodes) start_node(node);
    world.run_for(10s);
    EXPECT_EQ(deleted(), 30);
    EXPECT_EQ(run(connect(""), &Client::open, "field")->shares.size(), ends_shares ? 0 : 1);
  }
  expect_everything();
  world.run_for(160s);
  EXPECT_EQ(deleted(), 0);
}

TEST_F(Release, ItsGroupsSplit) {
  split_after = 1s;
  start();
  grow_and_expect_everything();
}

TEST_F(Release, GroupsWithMarksAndNoOriginsSplit) {
  split_after = 1s;
  cluster_id = 1;
  found({0, 0, 0}, [](NodeId node, sim::Disk& disk) { load("9c2dd48/nodes", node, disk); });
  grow_and_expect_everything();
}

TEST_F(Release, AStoreThatItsRestoreLeftOutStaysOut) {
  found({0, 1, 2});
  const NodeId node{2};
  crash(node);
  for (const char* note : {"left-out", "superseded"}) {
    ASSERT_THAT(disk(node).open(note, {.create = true}), IsOk());
    EXPECT_THAT(try_to_start(node).message, testing::HasSubstr(note));
    ASSERT_THAT(disk(node).remove(note), IsOk());
  }
  start_node(node);
}

// It looks like this cluster's from long ago, and is replaced like that.
TEST_F(Release, ItOpensThoughTheNodesFilesListNoneOfTheirPeers) {
  listed = {NodeId{7}, NodeId{8}};
  start();
  world.run_for(5s);
  expect_everything();
}

TEST_F(Release, AShortLogOfAnotherClusterLeavesNoTrace) {
  start("e267bbe/3-1");
  world.run_for(5s);
  crash(NodeId{1});
  expect_everything();
}

TEST_F(Release, ItsBackupIsRestoredBesideNodesThatWereAddedSince) {
  start();
  const Caller caller = connect("");
  for (int added = 0; added < 2; ++added) {
    catalog::Member member = start_new_node(0);
    member.machine = "127.0.0.1";  // As in its catalog.
    ASSERT_THAT(run(caller, &Client::change_members, member, std::nullopt), IsOk());
  }
  world.run_for(30s);
  ASSERT_THAT(run(caller, &Client::remove, "field"), Gives(true));
  for (const catalog::Member& member : first.members) {
    crash(member.id);
    disk(member.id).wipe();
    load(".", member.id, disk(member.id));
  }
  adopt({NodeId{0}, NodeId{1}, NodeId{2}});
  for (const NodeId node : {NodeId{3}, NodeId{4}}) {
    crash(node);
    EXPECT_THAT(try_to_start(node).message, testing::HasSubstr("adopted"));
  }
  for (const catalog::Member& member : first.members) start_node(member.id);
  world.run_for(5s);
  expect_everything();
}

TEST_F(Release, AStoreWhoseOtherVotersAreNoMembersIsLeftOutUnmarked) {
  found({0, 1, 2});
  const Caller caller = connect("");
  const ArrayId array = create(caller, "a");
  for (const int old : {1, 2}) {
    const auto replaced = static_cast<NodeId>(old);
    ASSERT_THAT(run(caller, &Client::change_members, start_new_node(2 + old), replaced), IsOk());
    world.run_for(20s);
    crash(replaced);
  }
  ASSERT_THAT(run(caller, &Client::refresh_map), IsOk());
  const NodeId node{0};
  crash(node);
  disk(node).wipe();
  load(".", node, disk(node));
  sim::Process& process = world.start_node(node);
  const server::ServerOptions options{.nodes = {node, NodeId{3}, NodeId{4}}};
  auto& server = process.make<server::Server>(node, process, disk(node), first, options);
  ASSERT_THAT(world.await([&](Done<> done) { server.start(std::move(done)); }), IsOk());
  world.run_for(5s);
  EXPECT_THAT(server.status().refusal.message, testing::HasSubstr("another history"));
  EXPECT_THAT(*disk(node).list("founding."), testing::IsEmpty());
  EXPECT_THAT(add(caller, array, GroupId{0}, 1), Gives(0));
}

// The release, and the numbers that name a folder of release/mover.cpp.
class InMidMove : public StoreTest,
                  public testing::WithParamInterface<std::tuple<std::string, int, int>> {
 protected:
  // Node 2 has the store of `others`, if that is given.
  void start(const std::string& others = {}) {
    const auto& [release, machine, steps] = GetParam();
    const std::string cluster = fmt::format("{}/{}-{}", release, machine, steps);
    const auto fill_disk = [&](NodeId node, sim::Disk& disk) {
      load(node == NodeId{2} && !others.empty() ? others : cluster, node, disk);
    };
    found({0, 1, 2}, fill_disk);
    start_new_node(machine, fill_disk);
  }

  void expect_whole() {
    const Caller caller = connect("");
    const auto array = run(caller, &Client::open, "a");
    ASSERT_THAT(array, IsOk());
    for (std::uint32_t group = 0; group < first.groups.size(); ++group)
      EXPECT_THAT(get(caller, array->id, GroupId{group}), Gives(1100 + group));
  }

  bool has_moved() { return servers.at(NodeId{0})->map().members[1].id == NodeId{2}; }
};

TEST_P(InMidMove, TheClusterOpensWholeAndEndsTheMove) {
  start();
  expect_whole();
  ASSERT_TRUE(world.run_until([&] { return has_moved(); }, 60s));
  for (const NodeId node : {NodeId{0}, NodeId{1}}) crash(node);
  expect_whole();
}

TEST_P(InMidMove, MarkingSurvivesPowerCutsAndANodeThatIsAway) {
  const auto& [release, machine, steps] = GetParam();
  start();
  for (int cut = 0; cut < 12; ++cut) {
    for (std::uint32_t id = 0; id < 4; ++id) {
      const NodeId node{id};
      if (servers.contains(node)) crash(node);
      if (cut > 0) continue;
      disk(node).wipe();
      load(fmt::format("{}/{}-{}", release, machine, steps), node, disk(node));
    }
    for (const NodeId node : {NodeId{0}, NodeId{1}, NodeId{3}}) start_node(node);
    world.run_for(cut * cut * 300us);
  }
  world.run_for(2s);
  start_node(NodeId{2});
  expect_whole();
}

TEST_P(InMidMove, ALongerLogOfAnotherClusterReplacesNothing) {
  start(".");
  world.run_for(5s);
  EXPECT_FALSE(servers.at(NodeId{2})->status().refusal.ok());
  crash(NodeId{2});
  disk(NodeId{2}).wipe();
  start_node(NodeId{2});
  vouch();
  expect_whole();
}

TEST_P(InMidMove, AStoreWithOtherEntriesIsLeftOutUnmarked) {
  start(std::get<0>(GetParam()) == "e267bbe" ? "9c78e1f/3-1" : "e267bbe/3-1");
  world.run_for(5s);
  EXPECT_THAT(servers.at(NodeId{2})->status().refusal.message, testing::HasSubstr("another"));
  EXPECT_THAT(*disk(NodeId{2}).list("founding."), testing::IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Release, InMidMove,
                         testing::Combine(testing::Values("9c78e1f", "a653020", "e267bbe",
                                                          "9c2dd48"),
                                          testing::Values(1, 3), testing::Range(1, 4)));

// A folder of release/splitter.cpp.
class InMidSplit : public StoreTest, public testing::WithParamInterface<std::string> {
 protected:
  void expect_whole() {
    const Caller caller = connect("");
    const auto array = run(caller, &Client::open, "a");
    ASSERT_THAT(array, IsOk());
    const layout::Layout layout(array->layout);
    for (blocks::ElementOp read{.array = array->id, .shape = kShape}; read.block < 24;
         ++read.block) {
      ASSERT_THAT(
          world.await<Bits>([&](auto done) { caller.client.element_in(layout, read, done); }),
          Gives(GetParam() == "loss" ? 0 : 100 + read.block));
    }
  }

  bool has_grown() {
    server::Server& added = *servers.at(NodeId{3});
    return added.map().splits.under_way.empty() && added.map().moves.empty() &&
           added.estates().size() > 6;
  }
};

TEST_P(InMidSplit, TheClusterOpensWholeAndUsesTheAddedNode) {
  split_after = 1s;
  const auto fill_disk = [](NodeId node, sim::Disk& disk) {
    load("splits/" + GetParam(), node, disk);
    if (GetParam() == "full" && (node == NodeId{1} || node == NodeId{2}))
      disk.set_capacity(disk.bytes_stored() + (8 << 20));
  };
  found({0, 1, 2}, fill_disk);
  start_new_node(3, fill_disk);
  if (GetParam() == "missed-and-lost") vouch(5s);
  ASSERT_TRUE(world.run_until([&] { return has_grown(); }, 90s));
  // That release had begun the children with nothing, and deleted the blobs.
  if (GetParam() == "loss") {
    ASSERT_THAT(*run(connect(""), &Client::list_doubted), testing::SizeIs(1));
    accept_arrays();
  }
  expect_whole();
  for (const catalog::Member& member : first.members) disk(member.id).unlimit_capacity();
  world.run_for(20s);
  crash(NodeId{0});
  expect_whole();
}

INSTANTIATE_TEST_SUITE_P(, InMidSplit,
                         testing::Values("born-0", "born-8", "born-24", "born-36", "missed",
                                         "missed-and-lost", "full", "loss"));

}  // namespace
}  // namespace tarn::store
