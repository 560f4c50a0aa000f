// Takes the place of tests/store/*_test.cpp in an earlier release's tree. It replaces node 1 by a
// node 3, cuts the power of all in mid-move, and writes their disks to MACHINE-STEPS/node-K/store.
#include <filesystem>
#include <fstream>

#include "store/fixture.hpp"

namespace tarn::store {
namespace {

// The new node's machine, and how many changes of group 0's members node 0 has seen.
class Mover : public StoreTest, public testing::WithParamInterface<std::tuple<int, int>> {};

TEST_P(Mover, Writes) {
  const auto [machine, steps] = GetParam();
  found({0, 1, 2});
  const Caller caller = connect("");
  const ArrayId array = create(caller, "a");
  for (std::uint32_t group = 0; group < first.groups.size(); ++group) {
    ASSERT_THAT(fill(caller, array, GroupId{group}, 100 + group), IsOk());
    ASSERT_THAT(add(caller, array, GroupId{group}, 1000), IsOk());
  }
  const auto members = [&] { return servers.at(NodeId{0})->host().members(GroupId{0}); };
  auto seen = members();
  caller.client.change_members(start_new_node(machine), NodeId{1}, [](const auto&) {});
  for (int step = 0; step < steps; ++step) {
    ASSERT_TRUE(world.run_until([&] { return members() != seen; }, 60s));
    seen = members();
  }
  world.run_for(1ms);
  fmt::print("{} voters, {} learners\n", members().voters.size(), members().learners.size());
  for (std::uint32_t node = 0; node < 4; ++node) {
    crash(NodeId{node});
    const std::filesystem::path folder = fmt::format("{}-{}/node-{}/store", machine, steps, node);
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

INSTANTIATE_TEST_SUITE_P(, Mover, testing::Combine(testing::Values(1, 3), testing::Range(1, 4)));

}  // namespace
}  // namespace tarn::store
