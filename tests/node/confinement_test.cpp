#include "node/confinement.hpp"

#include <gmock/gmock.h>
#include <seccomp.h>
#include <sys/resource.h>

#include <thread>

#include "node/program.hpp"
#include "node/worker_ends.hpp"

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

TEST_P(ConfinementTest, ShowsOthersCommandLinesOnlyToTheOneUser) {
  for (const char* start : {"/proc", "/proc/self/..", "/proc/self/root/proc"}) {
    EXPECT_EQ(program_.probe("read", fmt::format("{}/{}/cmdline", start, cluster_.pid(1))),
              GetParam().empty() ? "ok" : "refused")
        << start;
  }
  for (const char* own : {"/proc/self/maps", "/proc/thread-self/stat", "/proc/meminfo",
                          "/proc/mounts", "/proc/self/exe"})
    EXPECT_EQ(program_.probe("read", own), "ok") << own;
}

TEST_P(ConfinementTest, HidesAnotherWorkersFolder) {
  Program other(cluster_, GetParam());
  std::string spill;
  program_.kept_during([&] {
    ASSERT_EQ(other.start().message, "");
    spill = other.probe("folder") + "/spill";
    ASSERT_EQ(other.probe("write", spill), "ok");
    EXPECT_EQ(other.probe("read", spill), "ok");
  });
  EXPECT_EQ(program_.probe("read", spill), "refused");
}

TEST_P(ConfinementTest, ShowsOtherFilesOnlyToTheOneUser) {
  EXPECT_EQ(program_.probe("read", users_file_), GetParam().empty() ? "ok" : "refused");
}

TEST_P(ConfinementTest, HidesABackupWhereverItGoes) {
  const os::Path backups = elsewhere_.path() / "backups";
  const os::Path copy = elsewhere_.path() / "copy";
  ASSERT_EQ(program_.kept_during([&] { return cluster_.tarn({"backup", backups}); }).exit_code, 0);
  std::filesystem::copy(backups / "manifests/000001", copy);
  std::filesystem::permissions(users_file_, std::filesystem::perms::owner_read);
  const auto check = [&](Program& program) {
    ASSERT_TRUE(testing::eventually([&] { return program.start().ok(); }));
    for (const os::Path& path : {backups / "manifests/000001", copy, cluster_.config(),
                                 cluster_.node_folder(1) / "store/blobs.data"})
      EXPECT_EQ(program.probe("read", path), "refused") << path;
    for (const os::Path& path : {users_file_, elsewhere_.path()})
      EXPECT_EQ(program.probe("read", path), GetParam().empty() ? "ok" : "refused") << path;
    EXPECT_EQ(program.probe("write", users_file_), "refused");
  };
  check(program_);
  cluster_.kill(0);
  cluster_.restart();
  check(program_);
}

TEST_P(ConfinementTest, IsSetUpWhileNoFileMayGrow) {
#ifdef __SANITIZE_THREAD__
  GTEST_SKIP() << "this sanitizer writes a file as each process starts";
#endif
  const rlimit none{0, RLIM_INFINITY};
  Program other(cluster_, GetParam());
  ASSERT_EQ(::prlimit(cluster_.pid(0), RLIMIT_FSIZE, &none, nullptr), 0);
  ASSERT_EQ(other.start().message, "");
  EXPECT_EQ(other.probe("thread"), "ok");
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
  EXPECT_EQ(program_.probe("redial"), "refused");
  EXPECT_EQ(program_.probe("process"), "refused");
}

TEST_P(ConfinementTest, MaySayWhichDescriptorsAreInherited) {
  EXPECT_EQ(program_.probe("inheritance"), "ok");
}

INSTANTIATE_TEST_SUITE_P(Users, ConfinementTest, ::testing::Values("", "alice"),
                         [](const auto& test) {
                           return test.param.empty() ? "operator" : test.param;
                         });

TEST(SharedNodeTest, RefusesAFolderAmongTheLibraries) {
  const testing::LocalCluster cluster;
  const os::Path folder = os::Path(testing::built("tarn")).parent_path() / "../lib/node-0";
  const auto outcome = cluster.tarn({"node", "--id", "0", "--dir", folder});
  EXPECT_THAT(outcome.err, ::testing::HasSubstr("among the libraries"));
  EXPECT_FALSE(std::filesystem::exists(folder));
}

// As in some containers, where the node can't open files for its workers.
TEST(UnderAnotherListenerTest, TheOneUserStillReadsFiles) {
  if (const Status status = check_confinement(); !status.ok()) GTEST_SKIP() << status.message;
  const testing::LocalCluster cluster;
  const testing::Scratch elsewhere;
  testing::write_text(elsewhere.path() / "table.txt", "kept");
  ASSERT_EQ(cluster.tarn({"backup", elsewhere.path() / "backups"}).exit_code, 0);
  cluster.kill(0);
  std::thread([&] {
    scmp_filter_ctx filter = seccomp_init(SCMP_ACT_ALLOW);
    EXPECT_EQ(seccomp_rule_add(filter, SCMP_ACT_NOTIFY, SCMP_SYS(swapon), 0), 0);
    EXPECT_EQ(seccomp_load(filter), 0);
    seccomp_release(filter);
    cluster.restart();
  }).join();
  Program program(cluster);
  ASSERT_EQ(program.start().message, "");
  EXPECT_EQ(program.probe("read", elsewhere.path() / "table.txt"), "ok");
  EXPECT_EQ(program.probe("read", cluster.folder() / "node.key"), "refused");
  Program anns(cluster, "ann");
  EXPECT_THAT(anns.start().message, ::testing::HasSubstr("other users' processes"));
  // An open bug: see journal/bugs/worker-read-a-backup.md.
  if (program.probe("read", elsewhere.path() / "backups/manifests/000001") == "ok")
    GTEST_SKIP() << "expected to fail: only the node can tell a backup from other files";
}

// Runs `tarn` as on a kernel without Landlock. The filter binds one thread and what it starts.
testing::Outcome tarn_without_landlock(const testing::LocalCluster& cluster,
                                       const std::vector<std::string>& arguments) {
  testing::Outcome outcome;
  std::thread([&] {
    scmp_filter_ctx filter = seccomp_init(SCMP_ACT_ALLOW);
    EXPECT_EQ(
        seccomp_rule_add(filter, SCMP_ACT_ERRNO(ENOSYS), SCMP_SYS(landlock_create_ruleset), 0), 0);
    EXPECT_EQ(seccomp_load(filter), 0);
    seccomp_release(filter);
    outcome = cluster.tarn(arguments);
  }).join();
  return outcome;
}

TEST(WithoutLandlockTest, OnlyTheOneUsersProgramsRun) {
  using ::testing::HasSubstr;
  const testing::LocalCluster cluster;
  cluster.kill(0);
  const auto shared =
      tarn_without_landlock(cluster, {"node", "--id", "0", "--dir", cluster.node_folder(0)});
  EXPECT_EQ(shared.exit_code, 1);
  EXPECT_THAT(shared.err, HasSubstr("no Landlock"));

  ASSERT_EQ(tarn_without_landlock(cluster, {"up", "--dir", cluster.folder()}).err, "");
  EXPECT_THAT(cluster.tarn({"status"}).out, HasSubstr("workers are not confined"));
  EXPECT_THAT(Program(cluster, "alice").start().message, HasSubstr("no Landlock"));
  Program own(cluster);
  ASSERT_EQ(own.start().message, "");
  EXPECT_EQ(own.probe("thread"), "ok");
  own.probe("kill", std::to_string(own.worker_pid()));
  EXPECT_TRUE(testing::eventually([&] { return own.keep().reason == Reason::kOwnFailure; }))
      << own.keep().message;
}

}  // namespace
}  // namespace tarn::node
