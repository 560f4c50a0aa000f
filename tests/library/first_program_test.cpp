// The first program prints the same lines wherever it runs.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "support/local_cluster.hpp"

namespace tarn::testing {
namespace {

using ::testing::HasSubstr;

void expect_its_output(const Command& command) {
  const Outcome outcome = run(command);
  EXPECT_EQ(outcome.exit_code, 0) << outcome;
  EXPECT_EQ(outcome.out, read_text(FIRST_PROGRAM_OUTPUT));
}

void expect_refusal(const Command& command, const std::string& words) {
  const Outcome outcome = run(command);
  EXPECT_NE(outcome.exit_code, 0);
  EXPECT_EQ(outcome.out, "");
  EXPECT_THAT(outcome.err, HasSubstr("tarn::Error"));
  EXPECT_THAT(outcome.err, HasSubstr(words));
}

class FirstProgramOnNodes : public ::testing::TestWithParam<int> {};

TEST_P(FirstProgramOnNodes, PrintsItsLinesUnderEveryPolicy) {
  const LocalCluster cluster(GetParam());
  Command command = cluster.command({FIRST_PROGRAM});
  for (const char* policy : {"adaptive", "ship", "fetch", "random"}) {
    SCOPED_TRACE(policy);
    command.environment["TARN_POLICY"] = policy;
    expect_its_output(command);
  }
}

INSTANTIATE_TEST_SUITE_P(, FirstProgramOnNodes, ::testing::Values(3, 5, 16));

TEST(FirstProgram, StartsAClusterOfItsOwnAndFindsItAgain) {
  const Scratch scratch;
  expect_its_output({.arguments = {FIRST_PROGRAM}, .folder = scratch.path()});
  expect_its_output({.arguments = {FIRST_PROGRAM}, .folder = scratch.path()});
  const Outcome kept =
      run({.arguments = {SCENARIOS, "--gtest_filter=OwnCluster.*"}, .folder = scratch.path()});
  EXPECT_EQ(kept.exit_code, 0) << kept;
}

TEST(FirstProgram, IsToldWhatIsWrongWithItsSettings) {
  const LocalCluster cluster;
  Command command = cluster.command({FIRST_PROGRAM});
  command.environment["TARN_POLICY"] = "teleport";
  expect_refusal(command, "TARN_POLICY");
  command.environment.erase("TARN_POLICY");

  const Scratch scratch;
  command.environment["TARN_CLUSTER"] = scratch.path() / "cluster.toml";
  expect_refusal(command, scratch.path() / "cluster.toml");
  write_text(scratch.path() / "cluster.toml", "[[node]\n");
  expect_refusal(command, scratch.path() / "cluster.toml");
}

TEST(FirstProgram, IsToldOfAWrongKey) {
  const LocalCluster cluster;
  const LocalCluster other;
  // The other cluster's keys stay beside this file, which now lists the first one's nodes.
  write_text(other.config(), read_text(cluster.config()));
  expect_refusal(other.command({FIRST_PROGRAM}), "key");
  expect_its_output(cluster.command({FIRST_PROGRAM}));
}

TEST(FirstProgram, IsToldThatTheClusterIsDown) {
  const LocalCluster cluster;
  for (int node = 0; node < cluster.size(); ++node) cluster.kill(node);
  // While it waits, another test's cluster may take one of the ports.
  Command command = cluster.command({FIRST_PROGRAM});
  command.environment["TARN_WAIT"] = "1";
  expect_refusal(command, "tarn up");
}

}  // namespace
}  // namespace tarn::testing
