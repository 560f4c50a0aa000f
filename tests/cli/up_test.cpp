#include <csignal>
#include <deque>
#include <thread>

#include "cli/checks.hpp"
#include "cli/connection.hpp"
#include "node/admin_protocol.hpp"

namespace tarn::testing {
namespace {

namespace fs = std::filesystem;
using ::testing::HasSubstr;

pid_t pid_in(const fs::path& folder, int node) {
  return std::stoi(read_text(folder / fmt::format("node-{}.pid", node)));
}

TEST(UpTest, ReturnsOnceEveryGroupServes) {
  const LocalCluster cluster(5);
  const auto status = status_of(cluster.folder());
  EXPECT_EQ(status["serving"], true);
  EXPECT_EQ(status["one_machine"], true);
  for (int node = 0; node < 5; ++node) {
    EXPECT_EQ(status["nodes"][node]["pid"], cluster.pid(node));
    EXPECT_EQ(status["nodes"][node]["host"], "127.0.0.1");
    EXPECT_EQ(status["nodes"][node]["state"], "up");
    EXPECT_EQ(::getsid(cluster.pid(node)), cluster.pid(node));
  }
  EXPECT_THAT(cluster.tarn({"status"}).out, HasSubstr("one machine"));
}

TEST(UpTest, LeavesTheCallersPipesFree) {
  const Scratch scratch;
  EXPECT_THAT(
      run({{"sh", "-c", R"("$0" up --dir relative --nodes 3 2>&1 3>&1 | cat)", built("tarn")},
           {},
           scratch.path()}),
      succeeds());
  EXPECT_EQ(states_of(scratch.path() / "relative"), "up up up");
}

TEST(UpTest, RestartsOnlyTheNodesThatAreDown) {
  const LocalCluster cluster;
  const std::vector before = {cluster.pid(0), cluster.pid(1), cluster.pid(2)};
  cluster.kill(1);
  EXPECT_EQ(states_of(cluster.folder()), "up down up");
  fs::remove_all(cluster.node_folder(1));
  cluster.restart();
  EXPECT_EQ(states_of(cluster.folder()), "up up up");
  EXPECT_EQ(cluster.pid(0), before[0]);
  EXPECT_NE(cluster.pid(1), before[1]);
  EXPECT_EQ(cluster.pid(2), before[2]);
}

TEST(UpTest, RestartsANodeThatIsStillDying) {
  const LocalCluster cluster;
  ASSERT_EQ(::kill(cluster.pid(2), SIGKILL), 0);
  cluster.restart();
  EXPECT_EQ(states_of(cluster.folder()), "up up up");
}

TEST(UpTest, ManyAtOnceMakeOneCluster) {
  const Scratch scratch;
  const fs::path folder = scratch.path() / "cluster";
  std::deque<Process> ups;
  for (int count = 0; count < 4; ++count) {
    ups.emplace_back(Command{{built("tarn"), "up", "--dir", folder, "--nodes", "3"}});
  }
  int starters = 0;
  for (Process& up : ups) {
    const Outcome outcome = up.wait();
    EXPECT_THAT(outcome, succeeds());
    starters += outcome.out.starts_with("Started 0 ") ? 0 : 1;
  }
  EXPECT_EQ(starters, 1);
  EXPECT_EQ(states_of(folder), "up up up");
}

TEST(UpTest, IgnoresAStalePidFile) {
  const LocalCluster cluster;
  const Process bystander({{"sleep", "600"}});
  const auto replace_with_bystander = [&](int node) {
    cluster.kill(node);
    write_text(cluster.node_folder(node) += ".pid", std::to_string(bystander.pid()));
  };
  replace_with_bystander(0);
  cluster.restart();
  EXPECT_EQ(states_of(cluster.folder()), "up up up");
  replace_with_bystander(1);
  EXPECT_THAT(tarn({"down", "--dir", cluster.folder()}), succeeds());
  EXPECT_TRUE(is_running(bystander.pid()));
}

TEST(UpTest, RefusesWhatCannotWork) {
  const Scratch scratch;
  const fs::path folder = scratch.path() / "cluster";
  EXPECT_THAT(tarn({"up", "--dir", folder}), fails_saying("add --nodes"));
  EXPECT_THAT(tarn({"up", "--dir", folder, "--nodes", "2"}), fails_saying("at least 3"));
  EXPECT_THAT(tarn({"up", "--dir", folder, "--nodes", "3", "--memory", "lots"}),
              fails_saying("not a size"));
  EXPECT_FALSE(fs::exists(folder));
  EXPECT_THAT(tarn({"down", "--dir", folder}), fails_saying("no cluster"));
}

TEST(UpTest, ChangesSettingsOnlyWhileDown) {
  const LocalCluster cluster;
  const auto up = [&](const char* option, const char* value) {
    return tarn({"up", "--dir", cluster.folder(), option, value});
  };
  EXPECT_THAT(up("--nodes", "4"), fails_saying("has 3 nodes"));
  EXPECT_THAT(up("--threads", "5"), fails_saying("tarn down"));
  ASSERT_THAT(tarn({"down", "--dir", cluster.folder()}), succeeds());
  ASSERT_THAT(up("--threads", "5"), succeeds());
  EXPECT_EQ(status_of(cluster.folder())["nodes"][0]["threads"], 5);
}

TEST(UpTest, NeverStartsANodeOnOtherData) {
  const LocalCluster cluster;
  ASSERT_THAT(tarn({"down", "--dir", cluster.folder()}), succeeds());
  fs::remove_all(cluster.node_folder(1));
  fs::copy(cluster.node_folder(0), cluster.node_folder(1), fs::copy_options::recursive);
  EXPECT_THAT(tarn({"up", "--dir", cluster.folder()}), fails_saying("holds the data of node-0"));

  fs::remove(cluster.config());
  EXPECT_THAT(tarn({"up", "--dir", cluster.folder(), "--nodes", "3"}),
              fails_saying("no cluster.toml"));
}

TEST(UpTest, StopsWhatItStartedIfItIsRefused) {
  const LocalCluster cluster;
  const LocalCluster other;
  const pid_t kept = cluster.pid(0);
  cluster.kill(1);
  cluster.kill(2);
  fs::copy_file(other.folder() / "client.key", cluster.folder() / "client.key",
                fs::copy_options::overwrite_existing);
  EXPECT_THAT(tarn({"up", "--dir", cluster.folder()}), fails_saying("refused"));
  EXPECT_TRUE(is_running(kept));
  EXPECT_THAT(tarn({"down", "--dir", cluster.folder()}).out, ::testing::HasSubstr("Stopped 1 "));
}

TEST(UpTest, RefusesAnEditedListOfNodes) {
  const LocalCluster cluster(4);
  ASSERT_THAT(tarn({"down", "--dir", cluster.folder()}), succeeds());
  const std::string text = read_text(cluster.config());
  write_text(cluster.config(), text.substr(0, text.rfind("[[node]]")));
  EXPECT_THAT(tarn({"up", "--dir", cluster.folder()}), fails_saying("put the file back"));
}

TEST(DownTest, StopsEveryNodeEvenAPausedOne) {
  const LocalCluster cluster;
  const std::vector nodes = {cluster.pid(0), cluster.pid(1), cluster.pid(2)};
  cluster.pause(1);
  EXPECT_THAT(tarn({"down", "--dir", cluster.folder()}), succeeds());
  EXPECT_TRUE(eventually([&] { return std::ranges::none_of(nodes, is_running); }));
  EXPECT_THAT(cluster.tarn({"status"}), fails_saying("the cluster is down"));
  EXPECT_THAT(tarn({"down", "--dir", cluster.folder()}), succeeds());
}

class WhileUsedTest : public ::testing::Test {
 protected:
  void SetUp() override {
    ASSERT_THAT(tarn({"up", "--dir", folder_, "--nodes", "3", "--while-used"}), succeeds());
    nodes_ = {pid_in(folder_, 0), pid_in(folder_, 1), pid_in(folder_, 2)};
  }

  bool all_outlast_idleness() {
    std::this_thread::sleep_for(std::chrono::seconds(3));
    return std::ranges::all_of(nodes_, is_running);
  }

  Scratch scratch_;
  fs::path folder_ = scratch_.path() / "tarn-data";
  std::vector<pid_t> nodes_;
};

TEST_F(WhileUsedTest, NodesStayWhileAnyHasAClient) {
  auto client = cli::Connection::open(folder_ / "cluster.toml");
  ASSERT_TRUE((*client)->ask_each({NodeId{1}}, node::GetStatus{}).at(NodeId{1}).ok());
  EXPECT_TRUE(all_outlast_idleness());
  client->reset();
  EXPECT_TRUE(eventually([&] { return std::ranges::none_of(nodes_, is_running); }));
}

TEST_F(WhileUsedTest, APlainUpMakesThemStay) {
  ASSERT_THAT(tarn({"up", "--dir", folder_}), succeeds());
  ASSERT_THAT(tarn({"up", "--dir", folder_, "--nodes", "3", "--while-used"}), succeeds());
  EXPECT_TRUE(all_outlast_idleness());
}

}  // namespace
}  // namespace tarn::testing
