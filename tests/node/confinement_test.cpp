#include "node/confinement.hpp"

#include <gtest/gtest.h>

#include "node/program.hpp"

namespace tarn::node {
namespace {

// The parameter is the user: the operator's workers are trusted with more on a local cluster.
class ConfinementTest : public ::testing::TestWithParam<std::string> {
 protected:
  void SetUp() override {
    if (const Status status = check_confinement(); !status.ok()) GTEST_SKIP() << status.message;
    testing::write_text(users_file_, "kept");
    std::filesystem::create_directory_symlink(cluster_.folder(), elsewhere_.path() / "link");
    ASSERT_EQ(program_.start().message, "");
  }

  testing::LocalCluster cluster_;
  testing::Scratch elsewhere_;
  os::Path users_file_ = elsewhere_.path() / "table.txt";
  Program program_{cluster_, GetParam()};
};

TEST_P(ConfinementTest, HidesKeysAndData) {
  const os::Path node = fmt::format("/proc/{}", cluster_.pid(0));
  for (const os::Path& path :
       {cluster_.folder() / "node.key", cluster_.folder() / "client.key",
        cluster_.node_folder(0) / "store", cluster_.node_folder(1) / "store",
        cluster_.node_folder(0) / "workers", elsewhere_.path() / "link/node.key", node / "environ",
        node / "mem", node / "root" / cluster_.folder().relative_path() / "node.key"}) {
    ASSERT_TRUE(std::filesystem::exists(path)) << path;
    EXPECT_EQ(program_.probe("read", path), "refused") << path;
  }
}

TEST_P(ConfinementTest, HidesAnotherWorkersFolder) {
  Program other(cluster_, GetParam());
  ASSERT_EQ(other.start().message, "");
  const std::string spill = other.probe("folder") + "/spill";
  ASSERT_EQ(other.probe("write", spill), "ok");
  EXPECT_EQ(other.probe("read", spill), "ok");
  EXPECT_EQ(program_.probe("read", spill), "refused");
}

TEST_P(ConfinementTest, ShowsOtherFilesOnlyToTheOneUser) {
  EXPECT_EQ(program_.probe("read", users_file_), GetParam().empty() ? "ok" : "refused");
}

TEST_P(ConfinementTest, ChangesNoFileOutsideItsFolder) {
  for (const char* action : {"write", "empty", "truncate", "chmod", "remove"}) {
    EXPECT_EQ(program_.probe(action, users_file_), "refused") << action;
    EXPECT_EQ(program_.probe(action, cluster_.config()), "refused") << action;
  }
  EXPECT_EQ(testing::read_text(users_file_), "kept");
}

TEST_P(ConfinementTest, HasThreadsButNoSocketsOrOtherProcesses) {
  EXPECT_EQ(program_.probe("thread"), "ok");
  EXPECT_EQ(program_.probe("signal", program_.probe("pid")), "ok");
  EXPECT_EQ(program_.probe("signal", std::to_string(cluster_.pid(0))), "refused");
  EXPECT_EQ(program_.probe("socket"), "refused");
  EXPECT_EQ(program_.probe("process"), "refused");
}

INSTANTIATE_TEST_SUITE_P(Users, ConfinementTest, ::testing::Values("", "alice"),
                         [](const auto& test) {
                           return test.param.empty() ? "operator" : test.param;
                         });

}  // namespace
}  // namespace tarn::node
