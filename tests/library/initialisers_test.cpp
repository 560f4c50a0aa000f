// What a body does to statics, and all that their initialisers do, counts exactly once.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "support/local_cluster.hpp"

namespace tarn::testing {
namespace {

using ::testing::HasSubstr;
using ::testing::Not;

Outcome outcome_of(const std::string& scenario) {
  const LocalCluster cluster(3);
  Outcome outcome = run(cluster.command({PROGRAMS "initialisers", scenario}));
  EXPECT_EQ(outcome.exit_code, 0) << outcome;
  return outcome;
}

std::string output_in_parallel(const std::string& scenario) {
  const Outcome outcome = outcome_of(scenario);
  EXPECT_THAT(outcome.err, Not(HasSubstr("serially"))) << scenario;
  return outcome.out;
}

TEST(Initialisers, ReadOnTheSnapshotThatIsSaved) {
  for (const char* form : {"read_in_forall", "read_along"})
    EXPECT_EQ(output_in_parallel(form), "conflict\n") << form;
  // A lone call is not rehearsed, so nothing shows that it has only initialised a constant.
  EXPECT_EQ(output_in_parallel("read_in_call"), "conflict, after changes\n");
}

TEST(Initialisers, MayChangeTheirIterationsVariablesInEveryFormOfLoop) {
  EXPECT_EQ(outcome_of("local_variables").out, "70 80 90 180 1\n");
}

TEST(Initialisers, WritePrintAndSetModesOnce) {
  const Outcome outcome = outcome_of("other_effects");
  EXPECT_EQ(outcome.out, "warned at 200, 100 1\n");
  EXPECT_THAT(outcome.err, HasSubstr("kCounted"));
}

TEST(Initialisers, OfAnOperatorLeaveItsLoopParallel) {
  EXPECT_EQ(output_in_parallel("constant_in_operator"), "5000\n");
}

TEST(Initialisers, LeaveTheirDestructorsToTheProgram) {
  EXPECT_EQ(output_in_parallel("destructors"), "last: 4\n");
}

TEST(Statics, KeepOnlyTheConstantsOfAFailedLoop) {
  EXPECT_EQ(outcome_of("failures").out, "5 0 0 0 3 15000 3 210\n");
}

TEST(Statics, LoseNoUpdateToAnotherThreadsLoop) {
  EXPECT_EQ(outcome_of("threads").out, "400 400\n");
}

}  // namespace
}  // namespace tarn::testing
