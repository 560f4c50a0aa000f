// Memory from an initialiser or a body has its values, however it is pointed to.
#include <gtest/gtest.h>

#include "support/local_cluster.hpp"

namespace tarn::testing {
namespace {

std::string output_of(const std::string& scenario) {
  const LocalCluster cluster(3);
  const Outcome outcome = run(cluster.command({PROGRAMS "disguised", scenario}));
  EXPECT_EQ(outcome.exit_code, 0) << outcome;
  return outcome.out;
}

TEST(DisguisedPointers, ReachBlocksThatInitialisersAllocated) {
  EXPECT_EQ(output_of("from_initialisers"), "1100 14\n");
}

TEST(DisguisedPointers, ReachBlocksThatBodiesAllocated) {
  EXPECT_EQ(output_of("from_bodies"), "328350 81 18 10000\n");
}

TEST(DisguisedPointers, AreNotSuspectedOfABodyThatLeaksMuch) {
  EXPECT_EQ(output_of("leaks"), "100000\n");
}

}  // namespace
}  // namespace tarn::testing
