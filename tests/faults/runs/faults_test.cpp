// Short runs of the fault test on real processes. `./run bench faults` is the long one.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <iostream>

#include "faults/nemesis.hpp"
#include "support/scratch.hpp"

namespace tarn::faults {
namespace {

using history::Outcome;

class Faults : public ::testing::Test {
 protected:
  // The record of a run that has passed fault-check.
  Record finish() {
    const testing::Outcome verdict = rig.finish();
    EXPECT_EQ(verdict.exit_code, 0) << verdict;
    return read_record(rig.record_folder());
  }

  testing::Scratch scratch;
  Rig rig{{.folder = scratch.path() / "rig", .seed = 1}};
  Nemesis nemesis{rig, [](const std::string& line) { std::cout << line << std::endl; }};
};

TEST_F(Faults, OfEveryKindBreakNoPromise) {
  for (int round = 0; round < 10; ++round) nemesis.run_round();
  std::set<std::string> succeeded;
  for (const Attempt& attempt : finish().attempts) {
    if (attempt.operation.outcome == Outcome::kDone) succeeded.insert(attempt.operation.label);
  }
  EXPECT_THAT(succeeded, ::testing::IsSupersetOf({"fetch_add", "on", "forall", "reduce"}));
}

TEST_F(Faults, AMinorityAnswersNothingAndEveryUnknownOutcomeIsSettled) {
  rig.start_caller("probe");
  ASSERT_TRUE(testing::eventually([&] {
    return std::ranges::count(read_record(rig.record_folder()).attempts, "fetch_add",
                              [](const Attempt& attempt) { return attempt.operation.label; }) > 200;
  }));
  nemesis.outlast_deadline();
  EXPECT_TRUE(std::ranges::any_of(finish().attempts, [](const Attempt& attempt) {
    return attempt.operation.outcome == Outcome::kUnknown && !attempt.error.empty();
  })) << "no call threw OutcomeUnknown";
}

}  // namespace
}  // namespace tarn::faults
