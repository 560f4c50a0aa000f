#include "node/lent_files.hpp"

#include <fcntl.h>
#include <gmock/gmock.h>

#include <csignal>
#include <thread>

#include "node/confinement.hpp"
#include "node/program.hpp"

namespace tarn::node {
namespace {

namespace fs = std::filesystem;

void write_public(const fs::path& file) {
  testing::write_text(file, "public");
  fs::permissions(file, fs::perms::others_read, fs::perm_options::add);
}

// Nodes 0 and 1 of a shared cluster run, and their workers may read `data`.
class LentTree : public ::testing::Test {
 protected:
  void SetUp() override {
    if (const Status status = check_confinement(); !status.ok()) GTEST_SKIP() << status.message;
    ASSERT_EQ(cluster.tarn({"down", "--dir", cluster.folder()}).exit_code, 0);
    fs::create_directory(disk);
    fs::permissions(disk, fs::perms::others_read | fs::perms::others_exec, fs::perm_options::add);
    write_public(disk / "input");
    start(0, cluster.node_folder(0));
    fs::rename(cluster.node_folder(1), disk / "node-1");
    start(1, disk / "node-1");
    ASSERT_TRUE(testing::eventually([&] { return program.emplace(cluster).start().ok(); }));
    ASSERT_EQ(read(disk / "input"), "ok");
  }

  void start(int node, const fs::path& folder) {
    nodes.push_back(std::make_unique<testing::Process>(
        cluster.command({testing::built("tarn"), "node", "--id", std::to_string(node), "--dir",
                         folder, "--allow-read", data.path()})));
  }

  std::string read(const fs::path& path) { return program->probe("read", path); }

  const testing::Scratch data;
  const testing::LocalCluster cluster;
  const fs::path disk = data.path() / "disk";
  std::vector<std::unique_ptr<testing::Process>> nodes;
  std::optional<Program> program;
};

TEST_F(LentTree, HidesARunningNode) {
  ASSERT_TRUE(fs::exists(disk / "node-1/store/blobs.data"));
  EXPECT_EQ(read(disk / "node-1/store/blobs.data"), "refused");
  EXPECT_EQ(read(disk / "node-1/store"), "refused");
  ASSERT_TRUE(os::make_folder(disk / "scratch").ok());
  write_public(disk / "scratch/spill");
  EXPECT_EQ(read(disk / "scratch/spill"), "refused");
}

TEST_F(LentTree, HidesItsOwnAndAStoppedNodeAfterARestart) {
  program.reset();
  nodes.front().reset();
  fs::rename(cluster.node_folder(0), disk / "node-0");
  fs::rename(cluster.node_folder(2), disk / "node-2");
  start(0, disk / "node-0");
  ASSERT_TRUE(testing::eventually([&] { return program.emplace(cluster).start().ok(); }));
  for (const char* node : {"node-0", "node-1", "node-2"})
    EXPECT_EQ(read(disk / node / "store/blobs.data"), "refused") << node;
  EXPECT_EQ(read(disk / "input"), "ok");
}

// A lease holds up an open, as a file server may.
TEST_F(LentTree, OpensOtherFilesWhileOneIsSlow) {
  write_public(disk / "slow");
  const auto slow = os::open(disk / "slow", O_RDONLY);
  ASSERT_EQ(::fcntl(slow->get(), F_SETSIG, SIGURG), 0);  // Which is ignored.
  ASSERT_EQ(::fcntl(slow->get(), F_SETLEASE, F_WRLCK), 0);
  const std::jthread starter([&] {
    EXPECT_TRUE(testing::eventually([&] { return ::fcntl(slow->get(), F_GETLEASE) != F_WRLCK; }));
    write_public(disk / "go");
  });
  EXPECT_EQ(program->probe("read-beside-slow", disk / "input"), "ok");
  EXPECT_FALSE(os::open(disk / "slow", O_RDONLY | O_NONBLOCK).ok()) << "the lease has run out";
}

TEST_F(LentTree, HidesAStoreAndAKeyThatArePutThereLater) {
  fs::rename(cluster.node_folder(2), disk / "node-2");
  fs::copy(cluster.folder() / "node.key", disk / "renamed");
  EXPECT_EQ(read(disk / "node-2/store/blobs.data"), "refused");
  EXPECT_EQ(read(disk / "renamed"), "refused");
  for (const char* name : {"node.key", "client.key"}) {
    const std::string key = testing::read_text(cluster.folder() / name);
    testing::write_text(disk / "bare", key.substr(key.find('\n') + 1));
    fs::permissions(disk / "bare", fs::perms::all);
    EXPECT_EQ(read(disk / "bare"), "refused") << name;
  }
}

TEST_F(LentTree, HidesABackupWhateverItsModes) {
  start(2, cluster.node_folder(2));
  const fs::path manifest = disk / "backups/manifests/000001";
  const auto back_up = [&] { return cluster.tarn({"backup", disk / "backups"}); };
  ASSERT_EQ(program->kept_during(back_up).exit_code, 0);
  EXPECT_EQ(read(manifest), "refused");
  fs::copy(manifest, disk / "renamed");
  fs::permissions(disk / "renamed", fs::perms::all);
  EXPECT_EQ(read(disk / "renamed"), "refused");
}

TEST_F(LentTree, HidesANewNodeFromAWorkerThatGoesOn) {
  start(2, disk / "node-2");
  const auto has_store = [&] { return fs::exists(disk / "node-2/store/blobs.data"); };
  ASSERT_TRUE(program->kept_during([&] { return testing::eventually(has_store); }));
  EXPECT_EQ(read(disk / "node-2/store/blobs.data"), "refused");
  EXPECT_EQ(read(disk / "input"), "ok");
}

TEST_F(LentTree, ShowsFoldersAndNewFilesByAnyPath) {
  write_public(disk / "new");
  fs::create_symlink("new", disk / "link");
  for (const fs::path& path : {data.path(), disk, disk / "new", disk / "link",
                               fs::relative(disk / "new", program->probe("folder"))})
    EXPECT_EQ(read(path), "ok") << path;
  EXPECT_EQ(program->probe("read-from-folder", disk / "new"), "public");
}

TEST_F(LentTree, LendsNothingOutsideItAndNothingToChange) {
  const testing::Scratch outside;
  write_public(outside.path() / "file");
  fs::create_symlink(outside.path() / "file", disk / "link");
  EXPECT_EQ(read(disk / "link"), "refused");
  for (const char* action : {"write", "empty", "truncate", "remove"})
    EXPECT_EQ(program->probe(action, disk / "input"), "refused") << action;
  EXPECT_EQ(testing::read_text(disk / "input"), "public");
}

TEST(LentFilesTest, LeaveOutHiddenPathsDevicesAndTheNodesOwnProcess) {
  const testing::Scratch tree;
  write_public(tree.path() / "shown");
  write_public(tree.path() / "hidden");
  const LentFiles files({{"/", tree.path()}, {tree.path() / "hidden"}, false});
  EXPECT_TRUE(files.open(AT_FDCWD, (tree.path() / "shown").c_str(), 0));
  EXPECT_FALSE(files.open(AT_FDCWD, (tree.path() / "hidden").c_str(), 0));
  for (const char* path : {"/dev/zero", "/proc/self/maps", "/proc/self/exe"})
    EXPECT_FALSE(files.open(AT_FDCWD, path, 0)) << path;
}

TEST(LentFilesTest, IncludeAProgramsLoaderOnlyIfATreeHasIt) {
  const testing::Scratch tree;
  EXPECT_TRUE(LentFiles({.trees = {"/"}}).open_loader_of(PROBE_WORKER));
  EXPECT_FALSE(LentFiles({.trees = {tree.path()}}).open_loader_of(PROBE_WORKER));
}

}  // namespace
}  // namespace tarn::node
