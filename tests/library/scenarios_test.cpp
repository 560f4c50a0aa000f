// Runs each suite of scenarios/ on clusters of several shapes, and under each policy.
#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "support/local_cluster.hpp"

namespace tarn::testing {
namespace {

struct Setting {
  const char* suite;
  int nodes = 3;
  const char* policy = "adaptive";
  int threads = 2;
  const char* memory = "4G";
  const char* disk = "0";
  const char* variable = nullptr;  // Set to 1.
  bool lacks_a_node = false;       // So groups have several homes.
};

std::string name_of(const Setting& setting) {
  return fmt::format("{}_{}x{}_{}{}", setting.suite, setting.nodes, setting.threads,
                     setting.variable != nullptr ? setting.variable : setting.policy,
                     setting.lacks_a_node ? "_less_one" : "");
}

void PrintTo(const Setting& setting, std::ostream* stream) { *stream << name_of(setting); }

class Scenarios : public ::testing::TestWithParam<Setting> {};

TEST_P(Scenarios, Pass) {
  const Setting& setting = GetParam();
  const LocalCluster cluster(setting.nodes, {"--threads", std::to_string(setting.threads),
                                             "--memory", setting.memory, "--disk", setting.disk});
  if (setting.lacks_a_node) cluster.kill(1);
  Command command =
      cluster.command({SCENARIOS, "--gtest_filter=" + std::string(setting.suite) + ".*"});
  command.environment["TARN_POLICY"] = on_workers(setting.policy);
  if (setting.variable != nullptr) command.environment[setting.variable] = "1";
  if (setting.suite == std::string_view("DeferredSteps") ||
      std::string_view(setting.suite).starts_with("Resident"))
    command.environment["TARN_REPORT"] = "2";
  if (setting.suite == std::string_view("ResidentByChoice"))
    command.environment["TARN_POLICY"] = "adaptive";
  command.environment["FIRST_SEED"] = std::to_string(1000 * setting.nodes + 100 * setting.threads);
  const Outcome outcome = run(command);
  EXPECT_EQ(outcome.exit_code, 0) << outcome;
  EXPECT_THAT(outcome.out, ::testing::HasSubstr("[       OK ]"));
  // The runtime starts threads and opens files beneath these bodies, and they must not be blamed.
  if (std::string_view(setting.suite) == "BeyondMemory") {
    EXPECT_THAT(outcome.err, ::testing::Not(::testing::HasSubstr("runs serially")));
  }
}

std::vector<Setting> settings() {
  std::vector<Setting> all{
      {"Arrays"},
      {"Elements"},
      {"Growing"},
      {"Output", 3, "ship"},
      {"Portions", 4, "random"},
      {"Portions", 3, "adaptive", 1, "16M"},
      {"ProcessState"},
      {"ScratchSpace", 4},
      {"Reductions", 3, "adaptive", 1},
      {"Reductions", 7, "random", 3},
      {"Reductions", 70, "adaptive", 1},  // Workers merge results on the way up a tree.
      {"Steps", 4},
      {"DeferredSteps", 4, "adaptive", 1},
      {"DeferredSteps", 3, "random", 2, "16M"},
      {"SmallOperations", 5, "adaptive", 1},
      {"SmallOperations", 3, "random", 3},
      {"Scattered", 5},
      {"Scattered", 4, "fetch", 3},
      {"ShippedIterations", 5, "adaptive", 1},
      {"ShippedIterations", 3, "ship", 3},
      {"ShippedIterations", 4, "random", 2, "64M"},
      {"OverlappedSteps", 4},
      {"Programs", 4, "random"},
      {"Threads", 4, "random"},
      {"SmallMemory", 3, "adaptive", 2, "64M", "160M"},
      {"SmallDisks", 3, "adaptive", 2, "4G", "128M"},
      {"EarlyUploads", 3, "adaptive", 2, "16M"},
      {"Callers", 3},
      {"ManyNodes", 16, "adaptive", 1},
      {"Faults", 4, "ship"},
      {"Faults", 5, "fetch"},
      {"RepeatedFaults", 4},
      {"PowerCuts", 4},
      {"Outages", 3},
      {"Random", 3, "adaptive", 1},
      {"Random", 4, "ship", 3},
      {"Random", 5, "fetch", 2},
      {"Random", 6, "adaptive", 4},
      {"Random", 7, "random", 2},
      {"Random", 16, "random", 1},
  };
#if !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__)
  for (const char* suite : {"Random", "Steps", "OverlappedSteps", "SmallOperations", "Resident"})
    all.push_back({suite, 3, "program"});
  all.push_back({"Resident", 3, "workers"});
  all.push_back({"ResidentByChoice"});
  all.push_back({"CorruptHeaps"});
  all.push_back({"VastArrays", 3, "adaptive", 2, "256M"});
  // It writes 1.7 GiB, which takes too long under a sanitizer.
  all.push_back({"FullSpillFiles", 3, "adaptive", 2, "64M", "160M"});
#endif
  for (const char* suite : {"Loops", "Calls", "Ambient", "FailingBodies"})
    for (const char* policy : {"adaptive", "ship", "fetch", "random"})
      all.push_back({suite, 4, policy});
  for (const char* policy : {"adaptive", "ship", "fetch", "random"})
    all.push_back({"BeyondMemory", 3, policy, 2, "16M"});
  for (const char* suite : {"Serial", "Random", "Reductions", "Calls", "Portions"})
    all.push_back({.suite = suite, .nodes = 4, .policy = "random", .variable = "TARN_SERIAL"});
  all.push_back({.suite = "Serial", .memory = "16M", .variable = "TARN_SERIAL"});
  for (const char* suite : {"Serial", "Random", "Reductions", "Calls", "Portions"})
    all.push_back({.suite = suite, .variable = "TARN_DEBUG"});
  for (Setting setting : std::vector<Setting>{{"LostNode", 7, "ship", 1},
                                              {"Random", 6, "random", 2},
                                              {"DeferredSteps", 6, "adaptive", 1},
                                              {"Scattered", 6, "adaptive", 1},
                                              {"BeyondMemory", 6, "adaptive", 2, "16M"}}) {
    setting.lacks_a_node = true;
    all.push_back(setting);
  }
  return all;
}

INSTANTIATE_TEST_SUITE_P(, Scenarios, ::testing::ValuesIn(settings()));

}  // namespace
}  // namespace tarn::testing
