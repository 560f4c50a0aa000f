#include <gmock/gmock.h>

#include "node/confinement.hpp"
#include "node/program.hpp"

namespace tarn::node {
namespace {

namespace fs = std::filesystem;

TEST(NeighboursTest, AWorkerReadsNoOtherNodesFolder) {
  if (const Status status = check_confinement(); !status.ok()) GTEST_SKIP() << status.message;
  const testing::Scratch data;
  const testing::LocalCluster cluster;
  const auto start = [&](int node, const fs::path& folder) {
    return std::make_unique<testing::Process>(
        cluster.command({testing::built("tarn"), "node", "--id", std::to_string(node), "--dir",
                         folder, "--allow-read", data.path()}));
  };
  const auto move = [&](int node, const char* disk) {
    fs::path folder = data.path() / disk / fmt::format("node-{}", node);
    fs::create_directories(folder.parent_path());
    fs::rename(cluster.node_folder(node), folder);
    return folder;
  };
  std::string last;
  const auto tries_to_read = [&](const fs::path& file) {
    Program program(cluster);  // On a shared cluster, the operator's is confined like any other.
    const Status started = program.start();
    return last = started.ok() ? program.probe("read", file) : started.message;
  };
  ASSERT_EQ(cluster.tarn({"down", "--dir", cluster.folder()}).exit_code, 0);
  const fs::path own = move(0, "disk-a");
  const fs::path stopped = move(1, "disk-a");
  const fs::path later = move(2, "disk-b");
  testing::write_text(data.path() / "disk-b/input", "public");
  auto node_0 = start(0, own);
  auto node_1 = start(1, stopped);
  auto node_2 = start(2, later);
  const auto hides_both = [&] {
    return tries_to_read(later / "store/blobs.data") == "refused" &&
           tries_to_read(stopped / "store/blobs.data") == "refused" &&
           tries_to_read(data.path() / "disk-b/input") == "ok";
  };
  ASSERT_TRUE(testing::eventually(hides_both)) << last;

  node_2.reset();
  node_0.reset();
  node_0 = start(0, own);
  EXPECT_TRUE(testing::eventually(hides_both)) << last;
}

}  // namespace
}  // namespace tarn::node
