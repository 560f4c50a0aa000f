#include "worker/packed_launch.hpp"

#include <gtest/gtest.h>

#include <random>

#include "worker/relay.hpp"

namespace tarn::worker {
namespace {

// The first of a workspace, on a cluster that has run for long. Some groups are away from home.
StartLaunch launch_on(std::uint32_t nodes) {
  std::mt19937 random(nodes);
  StartLaunch launch{.briefing = Briefing{}, .kind = LaunchedLoop{}};
  for (std::uint32_t group = 0; group < 2 * nodes; ++group) {
    const NodeId home{(group / 2 + (random() % 50 == 0 ? 7 : 0)) % nodes};
    launch.briefing->spec.indices.emplace_back(GroupId{group}, 5'000'000 + random() % 60'000);
    launch.briefing->homes.main.push_back(home);
    if (group < nodes) launch.nodes.push_back(NodeId{group});
  }
  return launch;
}

TEST(PackedLaunch, ComesBackAsItWas) {
  for (const std::size_t bytes : {0, 100, 1 << 20}) {
    StartLaunch launch = launch_on(400);
    launch.job.packed = Buffer::adopt(std::vector(bytes, std::byte{1}));
    launch.job.globals = Buffer::adopt(std::vector(bytes, std::byte{2}));
    const Result<StartLaunch> back = PackedLaunch::of(launch).unpacked();
    ASSERT_TRUE(back.ok());
    EXPECT_TRUE(wire::encode_flat(*back) == wire::encode_flat(launch));
  }
}

TEST(PackedLaunch, IsRefusedIfCutShort) {
  PackedLaunch packed = PackedLaunch::of(launch_on(40));
  for (const std::size_t size : {packed.compressed.size() - 1, std::size_t{3}, std::size_t{0}}) {
    packed.compressed = packed.compressed.slice(0, size);
    EXPECT_EQ(packed.unpacked().code(), Code::kInvalid);
  }
}

TEST(PackedLaunch, TellsEachOf400NodesInAFewKilobytes) {
  StartLaunch launch = launch_on(400);
  const auto bytes = [&] { return size_of(launch_requests(ProgramId{1}, launch).front().payload); };
  EXPECT_LT(bytes(), 3000);
  launch.briefing.reset();
  EXPECT_LT(bytes(), 800);
}

}  // namespace
}  // namespace tarn::worker
