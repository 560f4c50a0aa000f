// A Python program runs Dask graphs, imports and exports on the nodes, amid every kind of fault.
#include <absl/strings/str_split.h>
#include <gtest/gtest.h>

#include <csignal>
#include <iostream>
#include <sstream>

#include "faults/nemesis.hpp"
#include "faults/record/verdict.hpp"
#include "support/scratch.hpp"

namespace tarn::faults {
namespace {

void expect_progress(const testing::Process& caller) {
  const auto rounds = [&] {
    const std::vector<std::string> lines = absl::StrSplit(caller.out(), '\n');
    return std::count(lines.begin(), lines.end() - 1, "");
  };
  const auto before = rounds();
  const auto gets_on = [&] { return rounds() > before || !testing::is_running(caller.pid()); };
  ASSERT_TRUE(testing::eventually(gets_on, std::chrono::minutes(4))) << caller.err();
  ASSERT_TRUE(testing::is_running(caller.pid())) << caller.err();
}

void expect_outages_to_explain(const std::string& errors, const Record& record) {
  std::istringstream lines(errors);
  Attempt attempt;
  bool is_unknown = false;
  while (lines >> attempt.operation.began >> attempt.operation.ended >> is_unknown &&
         std::getline(lines, attempt.error)) {
    attempt.operation.outcome = is_unknown ? history::Outcome::kUnknown : history::Outcome::kFailed;
    EXPECT_TRUE(is_due_to_outage(record, attempt)) << attempt.operation.ended << attempt.error;
  }
  EXPECT_TRUE(lines.eof()) << errors;
}

TEST(Graphs, GiveTheSameBitsAmidFaultsOfEveryKind) {
  const testing::Scratch scratch;
  Rig rig({.folder = scratch.path() / "rig", .nodes = 4, .exports = true});
  create_directory(rig.shared_folder());
  testing::Command command = rig.command(
      {TARN_PYTHON, "-B", TARN_GRAPHS_CALLER, testing::built("tarn"), rig.shared_folder()});
  command.environment["PYTHONPATH"] = TARN_PYTHON_PATH;
  testing::Process caller(command);
  ASSERT_NO_FATAL_FAILURE(expect_progress(caller));
  Nemesis nemesis(rig, [](const std::string& line) { std::cout << line << std::endl; });
  for (int round = 0; round < Nemesis::kRoundsPerDeck; ++round) {
    nemesis.run_round();
    ASSERT_NO_FATAL_FAILURE(expect_progress(caller));
  }
  caller.signal(SIGTERM);
  const testing::Outcome outcome = caller.wait();
  std::cout << outcome;
  EXPECT_EQ(outcome.exit_code, 0);
  const testing::Outcome verdict = rig.finish();
  EXPECT_EQ(verdict.exit_code, 0) << verdict;
  expect_outages_to_explain(outcome.out, read_record(rig.record_folder()));
}

}  // namespace
}  // namespace tarn::faults
