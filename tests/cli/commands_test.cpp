#include <csignal>
#include <deque>

#include "cli/checks.hpp"
#include "cli/local_cluster.hpp"

namespace tarn::testing {
namespace {

namespace fs = std::filesystem;
using ::testing::HasSubstr;
using ::testing::Not;

TEST(CommandsTest, AllHaveHelp) {
  const std::string version = tarn({"--version"}).out;
  EXPECT_THAT(version, ::testing::MatchesRegex("tarn " TARN_VERSION "\\+[0-9a-f]{12}\n"));
  for (const std::string command :
       {"up", "down", "init", "node", "status", "top", "cancel", "user", "share", "add", "drain",
        "recover", "c++", "history", "explain", "rekey"}) {
    EXPECT_THAT(tarn({"--help"}).out, HasSubstr("  " + command + " "));
    EXPECT_THAT(tarn({command, "--help"}).out, HasSubstr("Usage: tarn " + command));
    EXPECT_EQ(tarn({command, "--version"}).out, version);
  }
  EXPECT_THAT(tarn({"frobnicate"}), fails_saying("frobnicate"));
}

TEST(CommandsTest, ReadANodesIdInDecimalAndRefuseAnEmptyOne) {
  const LocalCluster cluster(4);
  EXPECT_THAT(cluster.tarn({"drain", "010"}), fails_saying("node 10"));
  EXPECT_THAT(cluster.tarn({"add", "--replace", "010"}), fails_saying("node 10"));
  for (const std::vector<std::string>& words : {std::vector<std::string>{"drain", ""},
                                                {"add", "--replace", ""},
                                                {"up", "--dir", cluster.folder(), "--only", ""},
                                                {"node", "--dir", cluster.folder(), "--id", ""}})
    EXPECT_THAT(cluster.tarn(words), fails_saying("not a whole number"));
  EXPECT_EQ(states_of(cluster.folder()), "up up up up");
}

TEST(StatusTest, NamesAWrongKey) {
  const LocalCluster cluster;
  const LocalCluster other;
  fs::copy_file(other.folder() / "client.key", cluster.folder() / "client.key",
                fs::copy_options::overwrite_existing);
  EXPECT_THAT(cluster.tarn({"status"}), fails_saying("key"));
}

TEST(StatusTest, NamesWhatIsWrongWithTheFile) {
  const Scratch scratch;
  const fs::path file = scratch.path() / "cluster.toml";
  EXPECT_THAT(tarn({"status", "--cluster", file}), fails_saying("there is no " + file.string()));
  write_text(file, "format = 1\nid = \n");
  EXPECT_THAT(tarn({"status", "--cluster", file}), fails_saying(file.string() + ":2"));
}

TEST(StatusTest, NamesTheNodesThatGroupsWaitFor) {
  const LocalCluster cluster;
  cluster.kill(0);
  cluster.pause(1);
  EXPECT_EQ(states_of(cluster.folder()), "down down up");
  EXPECT_THAT(cluster.tarn({"status"}).out, HasSubstr("wait for nodes 0-1"));
  EXPECT_THAT(cluster.tarn({"recover", "--yes"}), fails_saying("nothing can be recovered"));
}

TEST(NodeTest, RunsInTheForegroundUntilItIsSignalled) {
  const LocalCluster cluster;
  const Command command = cluster.command({built("tarn"), "node", "--id", "2", "--dir",
                                           cluster.node_folder(2), "--threads", "7", "--one-user"});
  EXPECT_THAT(run(command), fails_saying("another node is running"));
  cluster.kill(2);
  Process node(command);
  ASSERT_TRUE(eventually([&] { return states_of(cluster.folder()) == "up up up"; }));
  EXPECT_EQ(status_of(cluster.folder())["nodes"][2]["threads"], 7);
  node.signal(SIGTERM);
  EXPECT_THAT(node.wait(), succeeds());
}

TEST(InitTest, MakesAClusterThatSpreadsReplicasOverMachines) {
  const Scratch scratch;
  const auto ports = cli::reserve_ports(1);
  const auto init = [&](std::vector<std::string> arguments) {
    arguments.insert(arguments.begin(),
                     {"init", "--dir", scratch.path(), "--threads", "1", "--memory", "1G", "--port",
                      std::to_string(ports->front().port)});
    return tarn(arguments);
  };
  EXPECT_THAT(init({"127.0.0.1", "127.0.0.2", "--nodes-per-host", "2"}),
              fails_saying("two machines"));
  ASSERT_THAT(init({"127.0.0.1@east", "127.0.0.2@east", "127.0.0.3@west"}), succeeds());
  std::deque<Process> nodes;
  for (const std::string id : {"0", "1", "2"}) {
    nodes.emplace_back(Command{{built("tarn"), "node", "--cluster", "cluster.toml", "--id", id,
                                "--dir", "node-" + id, "--one-user"},
                               {},
                               scratch.path()});
  }
  ASSERT_TRUE(eventually([&] {
    return tarn({"status", "--dir", scratch.path()}).out.find("with all their") !=
           std::string::npos;
  }));
  const auto status = status_of(scratch.path());
  EXPECT_EQ(status["one_machine"], false);
  EXPECT_EQ(status["nodes"][2]["rack"], "west");
}

TEST(CompileTest, RefusesFlagsThatChangeResults) {
  for (const char* flag : {"-ffast-math", "-Ofast", "-ffp-contract=fast"}) {
    EXPECT_THAT(tarn({"c++", "a.cpp", "-o", "a", flag}), fails_saying("other bits"));
  }
}

TEST(CompileTest, KeepsTheUsersFlagsInOrderAndLinksOnlyIfAsked) {
  EXPECT_THAT(tarn({"c++", "-O1", "a.cpp", "-o", "up", "-DX=1", "--param", "b=2", "--show"}).out,
              HasSubstr(" -O1 a.cpp -o up -DX=1 --param b=2 -Wl,--wrap=main"));
  EXPECT_THAT(tarn({"c++", "--show", "-c", "a.cpp"}).out, Not(HasSubstr("-ltarn")));
}

}  // namespace
}  // namespace tarn::testing
