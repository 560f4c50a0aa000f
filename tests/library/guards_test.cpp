// Programs whose results would differ between the caller and a worker, if nothing guarded them.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "support/local_cluster.hpp"

namespace tarn::testing {
namespace {

using ::testing::AllOf;
using ::testing::HasSubstr;
using ::testing::Not;
using ::testing::StartsWith;

// A worker's environment never has `variable`.
std::string output_of(const LocalCluster& cluster, const std::string& program,
                      const std::string& variable, const std::string& value) {
  Command command = cluster.command({PROGRAMS + program});
  command.environment[variable] = value;
  const Outcome outcome = run(command);
  EXPECT_EQ(outcome.exit_code, 0) << outcome;
  return outcome.out;
}

TEST(Tables, ThatDependOnTheEnvironmentReachBodies) {
  const LocalCluster cluster(3);
  EXPECT_EQ(output_of(cluster, "tables", "NOTHING", ""), "0 0 0\n");
  EXPECT_EQ(output_of(cluster, "tables", "MEDIUM", "3"), "3 0 0\n");
  EXPECT_EQ(output_of(cluster, "tables", "HUGE", "4"), "0 4 0\n");
  EXPECT_EQ(output_of(cluster, "tables", "STATIC", "5"), "0 0 5\n");
}

TEST(Captures, WithAMutableMemberAreRefusedAtTheStart) {
  const Outcome outcome = run(LocalCluster(3).command({PROGRAMS "mutable_member"}));
  EXPECT_EQ(outcome.exit_code, 1);
  EXPECT_EQ(outcome.out, "");
  EXPECT_THAT(outcome.err, AllOf(HasSubstr("has a `mutable` member"), HasSubstr("main()")));
}

TEST(Libraries, KeepMainsGlobalsAndEachIterationsThreadLocals) {
  EXPECT_EQ(output_of(LocalCluster(3), "library_state", "TARN_POLICY", "ship"), "0 wrong\n");
}

Outcome run_with_libraries(const std::string& scenario) {
  const LocalCluster cluster(3);
  Outcome outcome = run(cluster.command({PROGRAMS "system_libraries", scenario}));
  EXPECT_EQ(outcome.exit_code, 0) << outcome;
  return outcome;
}

void expect_right_in_parallel(const std::string& scenario) {
  const Outcome outcome = run_with_libraries(scenario);
  EXPECT_EQ(outcome.out, "0 wrong\n0 wrong\n");
  EXPECT_THAT(outcome.err, Not(HasSubstr("serially")));
}

TEST(SystemLibraries, HaveWhatMainSetInThem) { expect_right_in_parallel("error_handler"); }

TEST(SystemLibraries, HaveTheObjectsThatTheyMadeForMain) {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
  GTEST_SKIP() << "a sanitizer has free to itself, so blocks from malloc don't travel";
#endif
  expect_right_in_parallel("objects");
}

TEST(SystemLibraries, HaveTheCallingThreadsVariables) {
  const Outcome outcome = run_with_libraries("precision");
  EXPECT_EQ(outcome.out, "0 wrong\n");
  EXPECT_THAT(outcome.err, AllOf(HasSubstr("runs serially"), HasSubstr("libmpfr")));
}

TEST(SystemLibraries, KeepWhatABodySetsForLaterIterationsAndMain) {
  EXPECT_EQ(run_with_libraries("set_in_body").out, "53 10 0 wrong\n");
}

TEST(SystemLibraries, ForArithmeticStayParallelWhileMainHasAFileOpen) {
  expect_right_in_parallel("runtimes");
}

TEST(SystemLibraries, ShareOpenFilesWithMain) {
  EXPECT_EQ(run_with_libraries("mains_file").out, "0 wrong\n");
  EXPECT_EQ(run_with_libraries("own_file").out, "0 wrong\n0 wrong\n");
}

TEST(SystemLibraries, ThatWereOpenedWithDlopenAreRefused) {
  EXPECT_THAT(run_with_libraries("opened").out, HasSubstr("opened with dlopen"));
}

TEST(LinearAlgebra, HasTheCallersThreadsAndKernelsOrIsRefusedWhenCalled) {
  const LocalCluster cluster(3);
  EXPECT_EQ(output_of(cluster, "linear_algebra", "OPENBLAS_CORETYPE", "Zen"), "4950 0 wrong\n");
  EXPECT_THAT(output_of(cluster, "linear_algebra", "PROCESSOR", "Unheard-of"),
              AllOf(StartsWith("4950 "), HasSubstr("rounds otherwise on a node")));
}

// Gives what it printed. `serial_for` is the variable that should be named, if any.
std::string run_statics(const std::string& scenario, const std::string& serial_for = "") {
  const LocalCluster cluster(3);
  const Outcome outcome = run(cluster.command({PROGRAMS "statics", scenario}));
  EXPECT_EQ(outcome.exit_code, 0) << outcome;
  if (serial_for.empty()) {
    EXPECT_THAT(outcome.err, Not(HasSubstr("serially")));
  } else {
    EXPECT_THAT(outcome.err, AllOf(HasSubstr("runs serially"), HasSubstr(serial_for)));
  }
  return outcome.out;
}

TEST(Statics, IntegersThatLookLikeAddressesKeepTheirValues) {
  EXPECT_EQ(run_statics("integers"), "same\n");
}

TEST(Statics, AreWrittenInIndexOrderAndSeenByMainAndLaterLoops) {
  EXPECT_EQ(run_statics("counter", "calls"), "0 1000 2 799, 0 2000 4 799, 12401\n");
}

TEST(Statics, ALockedMemoTableWorks) { EXPECT_EQ(run_statics("memo", "mutex"), "2500 16500 66\n"); }

TEST(Statics, AWriteThatIsUndoneIsNoticed) { EXPECT_EQ(run_statics("scratch", "buffer"), "0\n"); }

TEST(Statics, AConstantIsInitialisedByTheFirstIterationToReachItAndLoopsStayParallel) {
  EXPECT_EQ(run_statics("constants"), "173271 174048 174825 777 3000\n");
}

TEST(Statics, AnInitialisersOtherWritesAreSeenOnlyByLaterIterations) {
  EXPECT_EQ(run_statics("side_effect", "calls"), "400\n");
}

TEST(Statics, ALoopThatFailsLeavesThemAsTheyWere) {
  EXPECT_EQ(run_statics("failure", "calls"), "0 0\n");
}

TEST(Statics, AStencilMayInitialiseAConstant) { EXPECT_EQ(run_statics("stencil"), "2\n"); }

TEST(Statics, AStencilsConstantIsThatOfTheFirstElementToReachIt) {
  EXPECT_EQ(run_statics("stencil_order"), "2601 2600\n");
}

TEST(Statics, AStencilThatWritesOneRunsInIndexOrder) {
  EXPECT_EQ(run_statics("stencil_counter", "calls"), "1995 1996\n");
}

TEST(Statics, AConstantOfAReductionAlongAxesIsThatOfTheFirstIndexToReachIt) {
  EXPECT_EQ(run_statics("along_order"), "23600\n");
}

TEST(Statics, MayBeFilledBySystemCalls) {
  EXPECT_EQ(run_statics("system_calls", "header"), "4 4 4 1000\n");
}

TEST(Flags, ThatAParallelLoopMayHaveRaisedCannotBeTested) {
  const LocalCluster cluster(3);
  const Outcome outcome = run(cluster.command({PROGRAMS "statics", "flags"}));
  EXPECT_NE(outcome.exit_code, 0);
  EXPECT_EQ(outcome.out, "");
  EXPECT_THAT(outcome.err, HasSubstr("Call feclearexcept before that loop"));
}

TEST(Mathematics, ThatRoundsOtherwiseInAWorkerIsRefusedEvenBehindALibrary) {
  const LocalCluster cluster(3);
  EXPECT_EQ(output_of(cluster, "mathematics", "NOTHING", ""), "same\n");
  EXPECT_THAT(output_of(cluster, "mathematics", "SKEW", "1"), HasSubstr("mathematics library"));
}

TEST(Mathematics, OfAnotherProcessorIsRefusedOnlyIfTheProgramUsesIt) {
#ifdef __x86_64__
  if (!__builtin_cpu_supports("fma")) GTEST_SKIP() << "this processor has no FMA to turn off";
  const LocalCluster cluster(3);
  const std::string without_fma = "glibc.cpu.hwcaps=-FMA,-FMA4,-AVX2";
  EXPECT_THAT(output_of(cluster, "mathematics", "GLIBC_TUNABLES", without_fma),
              HasSubstr("mathematics library"));
  EXPECT_EQ(output_of(cluster, "tables", "GLIBC_TUNABLES", without_fma), "0 0 0\n");
#else
  GTEST_SKIP() << "only on x86-64 does glibc pick its functions by processor";
#endif
}

}  // namespace
}  // namespace tarn::testing
