// A cluster's folder is copied, put back, moved and deleted, and nodes are given foreign folders.
#include <csignal>
#include <deque>

#include "cli/checks.hpp"

namespace tarn::testing {
namespace {

namespace fs = std::filesystem;
using ::testing::HasSubstr;
using ::testing::Not;

class FoldersTest : public ::testing::Test {
 protected:
  static Outcome shell(const std::string& script, const fs::path& where) {
    return run({{"sh", "-ec", script}, {}, where});
  }
  Outcome shell(const std::string& script) const {
    return shell(script, cluster_.folder().parent_path());
  }

  // Users are the simplest thing that a command saves.
  Outcome add_user(const fs::path& folder, const std::string& user) const {
    return tarn({"user", "key", user, "--to", keys_.path() / user, "--dir", folder});
  }
  static std::string users_of(const fs::path& folder) {
    return tarn({"user", "list", "--dir", folder}).out;
  }

  void copy_while_down() const {
    ASSERT_THAT(add_user(cluster_.folder(), "ann"), succeeds());
    ASSERT_THAT(tarn({"down", "--dir", cluster_.folder()}), succeeds());
    ASSERT_THAT(shell("cp -a cluster copy"), succeeds());
    cluster_.restart();
  }

  Scratch keys_;
  LocalCluster cluster_;
  fs::path copy_ = cluster_.folder().parent_path() / "copy";
};

TEST_F(FoldersTest, ACopyNeverReachesTheOriginalsNodes) {
  copy_while_down();
  EXPECT_THAT(add_user(copy_, "bob"), fails_saying("another copy"));
  EXPECT_THAT(tarn({"up", "--dir", copy_}), fails_saying("a free port in"));
  EXPECT_THAT(users_of(cluster_.folder()), Not(HasSubstr("bob")));
}

TEST_F(FoldersTest, ACopysNodeDoesNotStandInForTheOriginals) {
  copy_while_down();
  cluster_.kill(0);
  tarn({"up", "--dir", copy_, "--only", "0"});
  EXPECT_THAT(add_user(cluster_.folder(), "bob"), succeeds());
  EXPECT_EQ(states_of(cluster_.folder()), "down up up");
  EXPECT_THAT(states_of(copy_), Not(HasSubstr("up")));
}

TEST_F(FoldersTest, AProgramsCopyBecomesAClusterOfItsOwn) {
  copy_while_down();
  ASSERT_THAT(tarn({"up", "--dir", copy_, "--while-used"}), succeeds());
  ASSERT_THAT(tarn({"up", "--dir", copy_}), succeeds());
  ASSERT_THAT(add_user(copy_, "bob"), succeeds());
  ASSERT_THAT(tarn({"add", "--dir", copy_}), succeeds());
  EXPECT_THAT(users_of(copy_), ::testing::AllOf(HasSubstr("ann"), HasSubstr("bob")));
  EXPECT_THAT(users_of(keys_.path() / "bob"), HasSubstr("bob"));
  EXPECT_THAT(users_of(cluster_.folder()), Not(HasSubstr("bob")));
  EXPECT_NE(status_of(copy_)["nodes"][0]["port"], status_of(cluster_.folder())["nodes"][0]["port"]);
}

TEST_F(FoldersTest, ProgramsCopiesThatStartTogetherAllServe) {
  ASSERT_THAT(tarn({"down", "--dir", cluster_.folder()}), succeeds());
  ASSERT_THAT(shell("for k in 0 1 2 3; do cp -a cluster copy$k; done"), succeeds());
  std::deque<Process> ups;
  for (int k = 0; k < 4; ++k)
    ups.emplace_back(Command{
        {built("tarn"), "up", "--while-used", "--dir", copy_.string() + std::to_string(k)}});
  for (Process& up : ups) EXPECT_THAT(up.wait(), succeeds());
}

class RestoredFolderTest : public FoldersTest, public ::testing::WithParamInterface<const char*> {};

TEST_P(RestoredFolderTest, IsWhatTheNextUpServes) {
  copy_while_down();
  ASSERT_THAT(add_user(cluster_.folder(), "bob"), succeeds());
  const std::vector nodes = {cluster_.pid(0), cluster_.pid(1), cluster_.pid(2)};
  for (int node = 0; node < 3; ++node) cluster_.pause(node);
  ASSERT_THAT(shell(GetParam()), succeeds());
  for (const pid_t node : nodes) ::kill(node, SIGCONT);
  EXPECT_TRUE(eventually([&] { return std::ranges::none_of(nodes, is_running); }));
  cluster_.restart();
  EXPECT_THAT(users_of(cluster_.folder()),
              ::testing::AllOf(HasSubstr("ann"), Not(HasSubstr("bob"))));
}

INSTANTIATE_TEST_SUITE_P(
    Ways, RestoredFolderTest,
    ::testing::Values(
        "rm -r cluster; cp -a copy cluster", "rm -r cluster/*; cp -a copy/* cluster",
        "for k in 0 1 2; do mv cluster/node-$k old-$k; cp -a copy/node-$k cluster; done"));

TEST_F(FoldersTest, NodesFollowARenamedFolder) {
  const pid_t node = cluster_.pid(0);
  fs::rename(cluster_.folder(), copy_);
  ASSERT_THAT(tarn({"up", "--dir", copy_}), succeeds());
  EXPECT_THAT(add_user(copy_, "ann"), succeeds());
  EXPECT_EQ(status_of(copy_)["nodes"][0]["pid"], node);
}

TEST_F(FoldersTest, DownStopsNodesWhosePidFilesAreGone) {
  const std::vector nodes = {cluster_.pid(0), cluster_.pid(1), cluster_.pid(2)};
  ASSERT_THAT(shell("rm cluster/*.pid"), succeeds());
  EXPECT_THAT(tarn({"down", "--dir", cluster_.folder()}).out, HasSubstr("Stopped 3 "));
  EXPECT_TRUE(eventually([&] { return std::ranges::none_of(nodes, is_running); }));
}

TEST_F(FoldersTest, ANodeLeavesOthersFilesAlone) {
  cluster_.kill(0);
  for (const char* part : {"workers", "store"}) {
    const fs::path project = keys_.path() / part;
    fs::create_directories(project / part);
    write_text(project / part / "regrid.py", "kept");
    EXPECT_THAT(cluster_.tarn({"node", "--one-user", "--id", "0", "--dir", project}),
                fails_saying("not a node's folder"));
    EXPECT_EQ(std::distance(fs::recursive_directory_iterator(project), {}), 2);
  }
  write_text(cluster_.node_folder(0) / "workers/notes.txt", "kept");
  cluster_.restart();
  EXPECT_EQ(read_text(cluster_.node_folder(0) / "workers/notes.txt"), "kept");
}

TEST(NewClusterTest, ReplacesNoKeyOfAnotherProgram) {
  const Scratch scratch;
  const fs::path project = scratch.path() / "project";
  fs::create_directory(project);
  write_text(project / "client.key", "-----BEGIN");
  EXPECT_THAT(tarn({"up", "--dir", project, "--nodes", "3"}), fails_saying("not a key of Tarn's"));
  EXPECT_EQ(read_text(project / "client.key"), "-----BEGIN");
}

}  // namespace
}  // namespace tarn::testing
