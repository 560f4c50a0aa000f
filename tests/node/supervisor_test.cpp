#include <gmock/gmock.h>

#include <sys/resource.h>
#include <thread>

#include "node/admin_protocol.hpp"
#include "node/program.hpp"

namespace tarn::node {
namespace {

using ::testing::AllOf;
using testing::eventually;
using ::testing::HasSubstr;
using testing::is_running;
using testing::LocalCluster;

bool ends(pid_t process) {
  return eventually([=] { return !is_running(process); });
}

class SupervisorTest : public ::testing::Test {
 protected:
  LocalCluster cluster_;
  Program program_{cluster_};
};

TEST_F(SupervisorTest, RunsOneWorkerForAProgram) {
  ASSERT_EQ(program_.start().message, "");
  const pid_t worker = program_.worker_pid();
  ASSERT_EQ(program_.start().message, "");
  EXPECT_EQ(program_.worker_pid(), worker);
  EXPECT_EQ(program_.probe("threads"), "2");
  EXPECT_EQ(program_.probe("variables"), "TARN_WORKER LD_LIBRARY_PATH TMPDIR OMP_WAIT_POLICY ");
}

TEST_F(SupervisorTest, MakesAWorkerNicerThanItsNodeAndMoreSoUnderAHeavyLoad) {
  ASSERT_EQ(program_.start().message, "");
  const int own = ::getpriority(PRIO_PROCESS, cluster_.pid(0));
  EXPECT_GE(std::stoi(program_.probe("niceness")), std::min(own + 2, 19));
  const pid_t worker = program_.worker_pid();
  // Too little for the node to find it busy by itself.
  EXPECT_TRUE(eventually([&] {
    std::this_thread::sleep_for(std::chrono::milliseconds(100));
    return program_.call(KeepWorker{program_.id(), {}, {.load = Load::kHeavy}}).ok() &&
           program_.call(Probe{"compute", "0.01"}, program_.id()).ok() &&
           ::getpriority(PRIO_PROCESS, worker) == std::min(own + 10, 19);
  }));
}

// It could not be undone when the crowd has gone.
TEST_F(SupervisorTest, LeavesAWorkersPriorityIfItsLoadOnlyLooksHeavy) {
  ASSERT_EQ(program_.start().message, "");
  const std::string niceness = program_.probe("niceness");
  for (int count = 0; count < 10; ++count) {
    ASSERT_TRUE(program_.call(KeepWorker{program_.id(), {}, {.load = Load::kHeavy}}).ok());
    std::this_thread::sleep_for(std::chrono::milliseconds(100));
  }
  EXPECT_EQ(program_.probe("niceness"), niceness);
}

TEST_F(SupervisorTest, LowersAClassThatWasNotGranted) {
  Program alice(cluster_, "alice");
  const Buffer executable = Program::probe_worker();
  const Demand reserved{ProgramClass::kReserved, Load::kHeavy};
  ASSERT_TRUE(alice
                  .call(StartWorker{alice.id(), "probe", digest_of(executable.bytes()), executable,
                                    "", reserved})
                  .ok());
  ASSERT_TRUE(alice.call(KeepWorker{alice.id(), {}, reserved}).ok());
  EXPECT_EQ(alice.call(GetStatus{})->workers.at(0).program_class, ProgramClass::kNormal);
}

TEST_F(SupervisorTest, KeepsAnIdleProgramsWorkerThoughItIsSilent) {
  ASSERT_EQ(program_.start().message, "");
  const pid_t worker = program_.worker_pid();
  Program silent(cluster_);
  ASSERT_TRUE(program_.call(KeepWorker{program_.id(), {}, {.load = Load::kIdle}}).ok());
  ASSERT_EQ(silent.start().message, "");
  EXPECT_TRUE(ends(silent.worker_pid()));
  ASSERT_EQ(program_.start_cached().message, "");
  EXPECT_EQ(program_.worker_pid(), worker);
}

TEST_F(SupervisorTest, SaysThatSomebodyHasPausedAWorker) {
  ASSERT_EQ(program_.start().message, "");
  const pid_t worker = program_.worker_pid();
  const auto kept = [&] { return *program_.call(KeepWorker{program_.id()}); };
  EXPECT_FALSE(kept().is_paused);
  ::kill(worker, SIGSTOP);
  EXPECT_TRUE(eventually([&] { return kept().is_paused; }));
  ::kill(worker, SIGCONT);
  EXPECT_TRUE(eventually([&] { return kept().is_of_use; }));
}

TEST_F(SupervisorTest, CachesAnExecutableForItsOwnUserAlone) {
  EXPECT_EQ(program_.start_cached().code, Code::kNotFound);
  ASSERT_EQ(program_.start().message, "");
  Program second(cluster_);
  const pid_t other = program_.kept_during([&] {
    EXPECT_EQ(second.start_cached().message, "");
    return second.worker_pid();
  });
  EXPECT_NE(other, program_.worker_pid());
  EXPECT_EQ(Program(cluster_, "alice").start_cached().code, Code::kNotFound);
}

TEST_F(SupervisorTest, RefusesAnExecutableThatDoesNotMatchItsDigest) {
  const Digest digest = digest_of(Program::probe_worker().bytes());
  EXPECT_EQ(program_.call(StartWorker{program_.id(), "", digest, Buffer::copy_of("other")}).code(),
            Code::kInvalid);
  EXPECT_EQ(program_.start_cached().code, Code::kNotFound);
}

TEST_F(SupervisorTest, ShowsThatAWorkerEndedBeforeItAnsweredUntilAnotherHasStarted) {
  EXPECT_TRUE(eventually([&] {
    const Status refusal = program_.start(Buffer::adopt(testing::read_text("/usr/bin/false")));
    return refusal.reason == Reason::kCannotStart;
  }));
  EXPECT_THAT(program_.call(GetStatus{})->worker_trouble, HasSubstr("exited with code 1"));
  EXPECT_EQ(Program(cluster_, "alice").call(GetStatus{})->worker_trouble,
            "the operator can see why");
  EXPECT_THAT(
      testing::run({{testing::built("tarn"), "status"}, {{"TARN_CLUSTER", cluster_.config()}}}).out,
      HasSubstr("Node 0 could not start its latest worker"));
  ASSERT_EQ(program_.start().message, "");
  EXPECT_GT(program_.worker_pid(), 0);
  EXPECT_EQ(program_.call(GetStatus{})->worker_trouble, "");
}

TEST_F(SupervisorTest, StopsAWorkerAndRemovesItsFolder) {
  ASSERT_EQ(program_.start().message, "");
  const pid_t worker = program_.worker_pid();
  const os::Path folder = program_.probe("folder");
  ASSERT_EQ(program_.probe("write", "spill"), "ok");
  ASSERT_TRUE(program_.call(StopWorker{program_.id()}).ok());
  EXPECT_TRUE(ends(worker));
  EXPECT_TRUE(eventually([&] { return !std::filesystem::exists(folder); }));
  EXPECT_EQ(program_.keep().code, Code::kNoWorker);
}

TEST_F(SupervisorTest, EndsAWorkerWhoseProgramIsSilent) {
  ASSERT_EQ(program_.start().message, "");
  EXPECT_TRUE(ends(program_.worker_pid()));
  EXPECT_THAT(program_.keep().message, HasSubstr("silent"));
}

TEST_F(SupervisorTest, DoesNotCountItsOwnPauseAsSilence) {
  ASSERT_EQ(program_.start().message, "");
  const pid_t worker = program_.worker_pid();
  cluster_.pause(0);
  std::this_thread::sleep_for(std::chrono::seconds(4));
  cluster_.resume(0);
  std::this_thread::sleep_for(std::chrono::milliseconds(300));
  EXPECT_EQ(program_.probe("pid"), std::to_string(worker));
}

TEST_F(SupervisorTest, EndsAWorkerWhoseProgramDisconnects) {
  ASSERT_EQ(program_.start().message, "");
  const pid_t worker = program_.worker_pid();
  program_.disconnect();
  EXPECT_TRUE(ends(worker));
  EXPECT_THAT(Program(cluster_).call(KeepWorker{program_.id()}).status().message,
              HasSubstr("connection closed"));
}

TEST_F(SupervisorTest, AWorkerDiesWithItsNode) {
  ASSERT_EQ(program_.start().message, "");
  const pid_t worker = program_.worker_pid();
  cluster_.kill(0);
  EXPECT_TRUE(ends(worker));
}

TEST_F(SupervisorTest, SaysHowAWorkerDiedAndStartsAnother) {
  ASSERT_EQ(program_.start().message, "");
  const auto tells_all = AllOf(HasSubstr("node 0"), HasSubstr("signal 6"), HasSubstr("farewell"));
  EXPECT_THAT(program_.probe("die", std::string(200000, '.') + "farewell"), tells_all);
  EXPECT_THAT(program_.keep().message, tells_all);
  ASSERT_EQ(program_.start_cached().message, "");
  EXPECT_EQ(program_.probe("thread"), "ok");
}

TEST_F(SupervisorTest, NamesALibraryThatIsMissing) {
  std::string executable(Program::probe_worker().text());
  executable.replace(executable.find("libstdc++.so"), 9, "libabsent");
  const Status started = program_.start(Buffer::adopt(executable));
  EXPECT_THAT(started.ok() ? program_.probe("pid") : started.message,
              AllOf(HasSubstr("code 127"), HasSubstr("libabsent.so")));
}

TEST_F(SupervisorTest, ShowsAndCancelsAProgram) {
  ASSERT_EQ(program_.start().message, "");
  const pid_t worker = program_.worker_pid();
  const std::string activity = "forall at heat.cpp:12";
  EXPECT_THAT(program_.kept_during([&] { return cluster_.tarn({"status"}); }, activity).out,
              HasSubstr(activity));
  ASSERT_EQ(program_.start().message, "");

  const auto cancelled = program_.kept_during([&] { return cluster_.tarn({"cancel", "probe"}); });
  EXPECT_EQ(cancelled.exit_code, 0) << cancelled;
  EXPECT_TRUE(ends(worker));
  EXPECT_EQ(program_.keep().code, Code::kDenied);
  EXPECT_THAT(program_.start().message, HasSubstr("cancelled by the operator"));
  EXPECT_THAT(cluster_.tarn({"cancel", "probe"}).err, HasSubstr("no running program"));
}

TEST_F(SupervisorTest, KeepsUsersFromEachOthersWorkers) {
  Program alice(cluster_, "alice");
  Program bob(cluster_, "bob");
  ASSERT_EQ(alice.start().message, "");
  ASSERT_TRUE(alice.keep("secret").ok());
  EXPECT_EQ(bob.call(StopWorker{alice.id()}).code(), Code::kDenied);
  EXPECT_EQ(bob.call(CancelProgram{alice.id()}).code(), Code::kDenied);
  EXPECT_EQ(bob.call(Probe{"pid"}, alice.id()).code(), Code::kDenied);
  EXPECT_EQ(bob.call(GetStatus{})->workers.at(0).activity.text, "");
  EXPECT_EQ(alice.probe("thread"), "ok");
}

TEST(SupervisorLimitTest, KillsAWorkerThatTakesTooMuch) {
  const LocalCluster cluster(3, {"--memory", "16M", "--disk", "16M", "--threads", "1"});
  const std::string threads = std::to_string(300 + std::thread::hardware_concurrency());
  for (const auto& [user, action, argument, message] : std::vector<std::array<std::string, 4>> {
         {"alice", "hold", "300", "more than 16 MiB of memory"},
             {"alice", "share", "300", "more than 16 MiB of memory"},
#if !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__)  // Memory runs out first.
             {"alice", "large-file", "table", "more than 16 MiB of temporary files"},
#endif
             {"", "large-file", "", "more than 16 MiB of temporary files"},
             {"", "share", "1100", "more than 16 MiB of memory"}, {
           "", "hold-threads", threads, " threads"
         }
       }) {
    Program program(cluster, user);
    ASSERT_EQ(program.start().message, "");
    program.probe(action, argument);
    ASSERT_TRUE(eventually([&] { return !program.keep().ok(); })) << action;
    EXPECT_THAT(program.keep().message, HasSubstr(message));
  }
}

}  // namespace
}  // namespace tarn::node
