// Short runs of the fault test on real processes. `./run bench faults` is the long one.
#include <gtest/gtest.h>

#include <csignal>
#include <iostream>

#include "faults/nemesis.hpp"
#include "support/scratch.hpp"

namespace tarn::faults {
namespace {

using history::Outcome;

void print(const std::string& line) { std::cout << line << std::endl; }

class Faults : public ::testing::Test {
 protected:
  void start(int nodes) { rig.emplace(RigOptions{scratch.path() / "rig", 1, nodes}); }

  std::ptrdiff_t count(const std::string& label, Outcome outcome) const {
    return std::ranges::count_if(read_record(rig->record_folder()).attempts, [&](const Attempt& a) {
      return a.operation.label == label && a.operation.outcome == outcome && a.operation.ended != 0;
    });
  }

  bool succeeds_again(const std::string& label, int times) const {
    const std::ptrdiff_t wanted = count(label, Outcome::kDone) + times;
    return testing::eventually([&] { return count(label, Outcome::kDone) >= wanted; });
  }

  void expect_no_violation() {
    const testing::Outcome verdict = rig->finish();
    EXPECT_EQ(verdict.exit_code, 0) << verdict;
  }

  testing::Scratch scratch;
  std::optional<Rig> rig;
};

TEST_F(Faults, OfEveryKindBreakNoPromise) {
  start(5);
  Nemesis nemesis(*rig, print);
  for (int round = 0; round < Nemesis::kRoundsPerDeck; ++round) nemesis.run_round();
  expect_no_violation();
  for (const char* label : {"fetch_add", "on", "forall", "reduce"}) {
    EXPECT_GT(count(label, Outcome::kDone), 0) << label;
  }
}

TEST_F(Faults, AMinorityAnswersNothingAndEveryUnknownOutcomeIsSettled) {
  start(5);
  Nemesis nemesis(*rig, print);
  rig->start_caller("probe");
  ASSERT_TRUE(succeeds_again("fetch_add", 500));
  nemesis.outlast_deadline();
  expect_no_violation();
  EXPECT_GT(count("fetch_add", Outcome::kUnknown), 0);
}

TEST_F(Faults, OneFullDiskStopsNoNewProgram) {
  start(5);
  rig->set_disk_full(0, true);
  rig->start_caller("mix");
  EXPECT_TRUE(succeeds_again("forall", 3));
  rig->set_disk_full(0, false);
  expect_no_violation();
}

TEST_F(Faults, AProgramOutlivesAllItsWorkers) {
  start(12);
  const int caller = rig->start_caller("mix");
  for (int round = 0; round < 2; ++round) {
    ASSERT_TRUE(succeeds_again("forall", 3));
    rig->signal_caller(caller, SIGSTOP);
    for (int node = 0; node < rig->size(); ++node) {
      ASSERT_TRUE(testing::eventually([&] { return rig->workers(node).empty(); }));
    }
    rig->signal_caller(caller, SIGCONT);
  }
  EXPECT_TRUE(succeeds_again("forall", 3));
  expect_no_violation();
}

}  // namespace
}  // namespace tarn::faults
