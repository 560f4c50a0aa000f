// Takes the place of tests/store/*_test.cpp in an earlier release's tree. It adds a node 3, lets
// the split go wrong in one way, cuts the power of all, and writes their disks to WAY/node-K/store.
#include <filesystem>
#include <fstream>

#include "base/layout/layout.hpp"
#include "store/fixture.hpp"

namespace tarn::store {
namespace {

constexpr BlockNumber kBlocks = 24;

class Splitter : public StoreTest, public testing::WithParamInterface<int> {
 protected:
  Splitter() {
    split_after = 1s;
    found({0, 1, 2});
    caller.emplace(connect(""));
    const catalog::ArrayInfo wanted{.name = "a", .type = kShape.type, .layout = spec};
    array = run(*caller, &Client::create, wanted)->id;
  }

  // Every element of block K is 100 + K.
  void save(BlockNumber from = 0, BlockNumber stride = 1) {
    for (BlockNumber block = from; block < kBlocks; block += stride) {
      const GroupId group = layout::Layout(spec).group_of(block);
      Commit commit{caller->client.begin(group)};
      const BlobId blob{commit.transaction.id, 0};
      const std::vector<blocks::Bits> values(kShape.elements(), 100 + block);
      const auto encoded =
          storage::Blob::of(codec::encode(kShape, std::as_bytes(std::span(values))));
      ASSERT_THAT(run(*caller, &Client::upload, group, blob, encoded, storage::Sequel::kNone),
                  IsOk());
      commit.staged[group].writes.push_back({array, kShape, {{block, blob}}});
      ASSERT_THAT(run(*caller, &Client::commit, commit), IsOk());
    }
  }

  void begin_split() {
    caller->client.change_members(start_new_node(3), std::nullopt, [](const auto&) {});
    ASSERT_TRUE(world.run_until([&] { return !map().splits.under_way.empty(); }, 60s));
  }

  const catalog::ClusterMap& map() { return servers.at(NodeId{0})->map(); }

  void refuse_blobs(NodeId node) { disk(node).set_capacity(disk(node).bytes_stored() + (8 << 20)); }

  void write(const std::string& way) {
    fmt::print("{}: {} groups are splitting\n", way, map().splits.under_way.size());
    for (std::uint32_t node = 0; node < 4; ++node) {
      if (servers.contains(NodeId{node})) crash(NodeId{node});
      const std::filesystem::path folder = fmt::format("{}/node-{}/store", way, node);
      std::filesystem::create_directories(folder);
      const std::vector<std::string> names = *disk(NodeId{node}).list("");
      for (const std::string& name : names) {
        const auto file = *disk(NodeId{node}).open(name, {});
        std::string bytes(*file->size(), '\0');
        ASSERT_THAT(file->read(0, std::as_writable_bytes(std::span(bytes))), IsOk());
        std::ofstream(folder / name) << bytes;
      }
    }
  }

  const catalog::LayoutSpec spec{.extents = {1, 1, 1, kBlocks * 4096},
                                 .block = {1, 1, 1, 4096},
                                 .grid = {1, 1, 1, 3},
                                 .shares = 3,
                                 .groups_per_share = 2};
  std::optional<Caller> caller;
  ArrayId array{};
};

// The parameter is how many replicas of children have been born, of 36.
TEST_P(Splitter, StopsInTheMiddle) {
  save();
  begin_split();
  const auto born = [&] {
    int count = 0;
    for (const auto& [node, server] : servers) {
      for (std::uint32_t child = 6; child < 18; ++child)
        count += server->host().applied_index(GroupId{child}) > 0 ? 1 : 0;
    }
    return count;
  };
  ASSERT_TRUE(world.run_until([&] { return born() >= GetParam(); }, 60s));
  write(fmt::format("born-{}", GetParam()));
}

INSTANTIATE_TEST_SUITE_P(, Splitter, testing::Values(0, 8, 24, 36));

TEST_F(Splitter, IsMissedByANode) {
  save();
  begin_split();
  crash(NodeId{1});
  world.run_for(8s);
  write("missed");
}

TEST_F(Splitter, IsMissedByANodeBesideALostDisk) {
  save();
  begin_split();
  crash(NodeId{1});
  world.run_for(8s);
  crash(NodeId{2});
  disk(NodeId{2}).wipe();
  start_node(NodeId{2});
  start_node(NodeId{1});
  world.run_for(20ms);
  write("missed-and-lost");
}

TEST_F(Splitter, IsStuckOnFullDisks) {
  refuse_blobs(NodeId{1});
  save(0, 2);
  refuse_blobs(NodeId{2});
  disk(NodeId{1}).unlimit_capacity();
  save(1, 2);
  refuse_blobs(NodeId{1});
  begin_split();
  world.run_for(30s);
  write("full");
}

TEST_F(Splitter, IsStuckAfterALoss) {
  save();
  world.run_for(1s);
  begin_split();
  for (const NodeId node : {NodeId{1}, NodeId{2}}) crash(node);
  for (const NodeId node : {NodeId{1}, NodeId{2}}) disk(node).wipe();
  for (const NodeId node : {NodeId{1}, NodeId{2}}) start_node(node);
  world.run_for(3s);
  server::ForceRecovery request{.accept_loss = true};
  for (std::uint32_t child = 6; child < 18; ++child)
    request.lost_groups[GroupId{child}] = map().groups[child];
  for (int repeat = 0; repeat < 10; ++repeat) {
    for (const auto& [node, server] : servers)
      net::call(caller->process, {node}, request, {}, [](const auto&) {});
    world.run_for(1s);
  }
  world.run_for(20s);
  write("loss");
}

}  // namespace
}  // namespace tarn::store
