// Runs each suite of scenarios/, compiled/ and numbers/ on real clusters.
#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <fstream>
#include <thread>

#include "support/local_cluster.hpp"

namespace tarn::testing {
namespace {

struct Setting {
  const char* program;
  const char* suite;
  int nodes = 4;
  int threads = 1;
  const char* policy = "adaptive";
  bool is_in_lots = false;
};

void PrintTo(const Setting& setting, std::ostream* stream) {
  *stream << fmt::format("{}_{}_{}x{}_{}", setting.suite, setting.program, setting.nodes,
                         setting.threads, setting.is_in_lots ? "lots" : setting.policy);
}

Command command_for(const LocalCluster& cluster, const Setting& setting) {
  Command command = cluster.command(
      {PROGRAMS + std::string(setting.program), fmt::format("--gtest_filter={}.*", setting.suite)});
  if (setting.is_in_lots) command.environment["TARN_LOTS"] = "always";
  command.environment["TARN_POLICY"] = on_workers(setting.policy);
  if (setting.suite == std::string_view("DenseVersions")) command.environment["TARN_REPORT"] = "2";
  command.environment["FIRST_SEED"] = std::to_string(100'000 * setting.nodes);
  return command;
}

void expect_passed(const Outcome& outcome) {
  EXPECT_EQ(outcome.exit_code, 0) << outcome;
  EXPECT_THAT(outcome.out, ::testing::HasSubstr("[       OK ]"));
}

class Scenarios : public ::testing::TestWithParam<Setting> {};

TEST_P(Scenarios, Pass) {
  const LocalCluster cluster(GetParam().nodes, {"--threads", std::to_string(GetParam().threads)});
  expect_passed(run(command_for(cluster, GetParam())));
}

std::vector<Setting> settings() {
  std::vector<Setting> all{{"scenarios", "RandomStencils", 3, 1},
                           {"scenarios", "RandomStencils", 4, 3, "ship"},
                           {"scenarios", "RandomStencils", 7, 2, "random"},
                           {"scenarios", "RandomStencils", 16, 1, "fetch"},
                           {"scenarios", "LargeStencils", 3, 1},
                           {"scenarios", "LargeStencils", 6, 4},
                           {"scenarios", "FailingStencils", 4, 2},
                           {"scenarios", "FailingStencils", 4, 1, "random"},
                           {"scenarios", "CoupledStencils", 4, 2},
                           {"scenarios", "CoupledStencils", 5, 2, "random"},
                           {"scenarios", "RandomStencils", 4, 2, "adaptive", true},
                           {"scenarios", "FailingStencils", 4, 2, "adaptive", true},
                           {"scenarios", "CoupledStencils", 4, 2, "adaptive", true},
                           {"middle", "VectorStencils", 4, 2},
                           {"middle", "UnguardedSweeps", 3, 1},
                           {"numbers", "UnguardedSweeps", 3, 2},
                           {"numbers", "Numbers", 3, 2, "ship"},
                           {"native", "Numbers", 3, 2, "fetch"},
                           {"scenarios", "Axes", 3, 1},
                           {"scenarios", "Axes", 8, 2, "random"}};
#ifdef HAS_UNCHECKED_BODIES
  all.push_back({"unchecked", "DenseRows", 4, 1});
  const auto with_dense_versions = {"unchecked"};
#else
  const auto with_dense_versions = {"O2", "O3"};
#endif
  for (const char* program : with_dense_versions)
    for (const char* policy : {"fetch", "adaptive"})
      all.push_back({program, "DenseVersions", 4, 1, policy});
  for (const char* level : {"O0", "O2", "O3"}) {
    all.push_back({level, "VectorStencils", 4, 2});
    all.push_back({level, "DenseRows", 4, 1});
    for (const char* policy : {"ship", "fetch", "adaptive"}) {
      all.push_back({level, "Lanes", 4, 2, policy});
      all.push_back({level, "Shortcuts", 4, 1, policy});
    }
  }
  return all;
}

INSTANTIATE_TEST_SUITE_P(, Scenarios, ::testing::ValuesIn(settings()));

Command command_for_plans(const LocalCluster& cluster, std::vector<std::string> arguments = {}) {
  arguments.insert(arguments.begin(), PROGRAMS "plans");
  Command command = cluster.command(arguments);
  command.environment["TARN_REPORT"] = "2";
  return command;
}

TEST(Plans, FollowEveryChange) {
  const LocalCluster cluster(4, {"--threads", "1"});
  expect_passed(run(command_for_plans(cluster)));
}

TEST(Plans, FollowEveryChangeOnSeveralThreads) {
  const LocalCluster cluster(3, {"--threads", "3"});
  expect_passed(run(command_for_plans(cluster)));
}

// Groups then have several homes.
TEST(Plans, FollowEveryChangeWithANodeDown) {
  const LocalCluster cluster(6, {"--threads", "1"});
  cluster.kill(1);
  expect_passed(run(command_for_plans(cluster)));
}

TEST(PlansInSteps, ChangeNoAnswer) {
  const LocalCluster cluster(5, {"--threads", "1"});
  expect_passed(run(command_for_plans(cluster, {"steps"})));
}

TEST(PlansInSteps, ChangeNoAnswerOnSeveralThreads) {
  const LocalCluster cluster(3, {"--threads", "3"});
  expect_passed(run(command_for_plans(cluster, {"steps"})));
}

class KilledNode : public ::testing::TestWithParam<int> {};

void expect_passed_after_killing(const LocalCluster& cluster, int node, const Command& command,
                                 const std::filesystem::path& stop) {
  Process program(command);
  for (int tries = 0; tries < 6000 && program.out().find("round 3") == std::string::npos; ++tries)
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  cluster.kill(node);
  std::ofstream{stop};  // NOLINT(bugprone-unused-raii): it only has to exist.
  expect_passed(program.wait());
}

TEST_P(KilledNode, ChangesNoBit) {
  const LocalCluster cluster(5);
  const std::filesystem::path stop = cluster.folder() / "stop";
  Command command = command_for(cluster, {"scenarios", "EndlessStencils"});
  command.environment["STOP_FILE"] = stop;
  expect_passed_after_killing(cluster, GetParam(), command, stop);
}

TEST_P(KilledNode, ChangesNoBitOfAPlannedLoop) {
  const LocalCluster cluster(5);
  const std::filesystem::path stop = cluster.folder() / "stop";
  expect_passed_after_killing(cluster, GetParam(), command_for_plans(cluster, {stop}), stop);
}

INSTANTIATE_TEST_SUITE_P(, KilledNode, ::testing::Values(0, 2, 4));

}  // namespace
}  // namespace tarn::testing
