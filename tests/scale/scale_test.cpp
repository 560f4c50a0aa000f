// A cluster large enough for calls to go through the grid, and launches through the tree.
#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "support/local_cluster.hpp"
#include "support/usage.hpp"

namespace tarn::testing {
namespace {

constexpr int kNodes = 200;

// From the serial reference program.
constexpr const char* kSmallNightlyCycle =
    "cycle 0 field=6e9d81d167b44787 innov=2e6e5252eb8513df hits=457a3eda2f2ded8c "
    "columns=952bf6b3e577476c patches=ad954a0977485c93 min=203.43093643192722 "
    "max=294.45052590087539 mean=249.028987\n";

void expect_output(const Command& command, const std::string& lines) {
  const Outcome outcome = run(command);
  EXPECT_EQ(outcome.exit_code, 0) << outcome;
  EXPECT_EQ(outcome.out, lines);
}

void expect_blocks_and_few_connections_on_each_node(const LocalCluster& cluster) {
  const auto status = nlohmann::json::parse(cluster.tarn({"status", "--json"}).out);
  ASSERT_EQ(status["nodes"].size(), kNodes);
  for (const auto& node : status["nodes"]) {
    EXPECT_GT(node.value("blobs_held", 0), 0) << node;
    EXPECT_LT(socket_count(node.value("pid", 0)), 100) << node;
  }
}

// It is one test so that no two such clusters run at once.
TEST(TwoHundredNodes, RunProgramsAndGoRoundLostRelays) {
  const LocalCluster cluster(kNodes, {"--threads", "1"});
  expect_output(
      cluster.command({built("nightly"), "--lat", "512", "--lon", "640", "--cycles", "1"}),
      kSmallNightlyCycle);
  expect_blocks_and_few_connections_on_each_node(cluster);

  // Each heads a branch of the tree and relays for the grid. They share no group.
  cluster.pause(0);
  cluster.kill(60);
  expect_output(cluster.command({FIRST_PROGRAM}), read_text(FIRST_PROGRAM_OUTPUT));
  cluster.resume(0);
}

}  // namespace
}  // namespace tarn::testing
