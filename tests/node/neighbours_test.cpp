#include "node/neighbours.hpp"

#include <gmock/gmock.h>

#include <fstream>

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

// A cluster whose cluster.toml is so long that each reading of it shows.
class ManyNeighbours : public ::testing::Test {
 protected:
  static constexpr std::size_t kFileBytes = 1 << 20;

  ManyNeighbours() {
    std::ofstream(cluster.config(), std::ios::app) << '#' << std::string(kFileBytes, '-') << '\n';
  }

  static std::size_t bytes_read_by(const std::string& process) {
    std::string name;
    std::size_t bytes = 0;
    std::ifstream("/proc/" + process + "/io") >> name >> bytes;
    return bytes;
  }

  const testing::LocalCluster cluster{8};
};

TEST_F(ManyNeighbours, HaveTheirClusterFileReadOnce) {
  const testing::Scratch folder;
  Neighbours neighbours(folder.path(), {.readable = {cluster.folder()}});
  const std::size_t before = bytes_read_by("thread-self");
  EXPECT_THAT(neighbours.find_new(), ::testing::Contains(fs::canonical(cluster.node_folder(7))));
  const std::size_t bytes = bytes_read_by("thread-self") - before;
  EXPECT_GE(bytes, kFileBytes);
  EXPECT_LT(bytes, 4 * kFileBytes);  // Other clusters may run on this machine.
}

TEST_F(ManyNeighbours, AreLookedForByOneUsersNodeOnlyIfItHasFoldersForOtherUsers) {
  const testing::LocalCluster own;
  const auto start = [&](int node, std::vector<std::string> words) {
    own.kill(node);
    words.insert(words.begin(), {testing::built("tarn"), "node", "--id", std::to_string(node),
                                 "--dir", own.node_folder(node), "--one-user"});
    return std::make_unique<testing::Process>(own.command(words));
  };
  const auto plain = start(1, {});
  const auto sharing = start(2, {"--allow-read", cluster.folder()});
  const auto bytes_of = [](const auto& node) { return bytes_read_by(std::to_string(node->pid())); };
  EXPECT_TRUE(testing::eventually([&] { return bytes_of(sharing) > kFileBytes; }));
  ASSERT_TRUE(testing::eventually(
      [&] { return own.tarn({"status"}).out.find("with all their") != std::string::npos; }));
#if !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__)  // They read as much in /proc.
  EXPECT_LT(bytes_of(plain), kFileBytes);
#endif
}

// Nodes 0 and 1 of a shared cluster run, and node 2's folder is elsewhere in what workers may read.
class FarNeighbour : public ::testing::Test {
 protected:
  void SetUp() override {
    if (const Status status = check_confinement(); !status.ok()) GTEST_SKIP() << status.message;
    ASSERT_EQ(cluster.tarn({"down", "--dir", cluster.folder()}).exit_code, 0);
    fs::create_directories(far.parent_path());
    testing::write_text(far.parent_path() / "input", "public");
  }

  void start(int node, const fs::path& folder) {
    nodes.push_back(std::make_unique<testing::Process>(
        cluster.command({testing::built("tarn"), "node", "--id", std::to_string(node), "--dir",
                         folder, "--allow-read", data.path()})));
  }

  void start_two_and_a_worker() {
    for (const int node : {0, 1}) start(node, cluster.node_folder(node));
    ASSERT_TRUE(testing::eventually([&] { return program.emplace(cluster).start().ok(); }));
    ASSERT_EQ(program->probe("read", far.parent_path() / "input"), "ok");
  }

  const testing::Scratch data;
  const testing::LocalCluster cluster;
  const fs::path far = data.path() / "some/deep/place/node-2";
  std::vector<std::unique_ptr<testing::Process>> nodes;
  std::optional<Program> program;
};

TEST_F(FarNeighbour, IsHiddenThoughItNeverRanBesideThisNode) {
  fs::rename(cluster.node_folder(2), far);
  start_two_and_a_worker();
  EXPECT_EQ(program->probe("read", far / "store/blobs.data"), "refused");
}

TEST_F(FarNeighbour, StoresNothingWhileARunningWorkerCouldReadIt) {
  start_two_and_a_worker();
  start(2, far);
  std::string last;
  ASSERT_TRUE(testing::eventually([&] {
    const bool has_begun = fs::exists(far / "store/blobs.data");
    last = program->probe("read", far / "store/blobs.data");
    return has_begun;
  }));
  EXPECT_THAT(last, ::testing::HasSubstr("another node has started"));
}

}  // namespace
}  // namespace tarn::node
