#include "node/cores.hpp"

#include <gmock/gmock.h>
#include <sched.h>

#include "base/os/process.hpp"
#include "node/program.hpp"

namespace tarn::node {
namespace {

using ::testing::ElementsAre;

TEST(Cores, AreDividedEvenlyUnlessThreadsOutnumberThem) {
  const std::vector<int> cores{0, 1, 4, 5, 8, 9, 12};
  EXPECT_THAT(share_of(cores, 0, 3, 2), ElementsAre(0, 1));
  EXPECT_THAT(share_of(cores, 1, 3, 2), ElementsAre(4, 5));
  EXPECT_THAT(share_of(cores, 2, 3, 1), ElementsAre(8, 9, 12));
  EXPECT_THAT(share_of(cores, 6, 7, 1), ElementsAre(12));
  EXPECT_EQ(share_of(cores, 1, 4, 2).size(), cores.size());
}

cpu_set_t cores_of(pid_t process) {
  cpu_set_t cores;
  EXPECT_EQ(::sched_getaffinity(process, sizeof cores, &cores), 0);
  return cores;
}

TEST(Cores, ALocalNodeSharesItsOwnWithItsWorkerAlone) {
  if (os::available_cores() < 3) GTEST_SKIP() << "it needs a core for each node";
  const testing::LocalCluster cluster(3, {"--threads", "1"});
  Program program(cluster);
  ASSERT_EQ(program.start().message, "");
  const cpu_set_t node = cores_of(cluster.pid(0));
  const cpu_set_t worker = cores_of(std::stoi(program.probe("pid")));
  EXPECT_TRUE(CPU_EQUAL(&node, &worker));
  cpu_set_t common = cores_of(cluster.pid(1));
  CPU_AND(&common, &common, &node);
  EXPECT_EQ(CPU_COUNT(&common), 0);
}

TEST(Cores, AreDividedAgainWhenANodeIsAdded) {
  const testing::LocalCluster cluster(3, {"--threads", "1"});
  ASSERT_EQ(cluster.tarn({"add"}).exit_code, 0);
  const std::vector<int> all = os::allowed_cores();
  for (int node = 0; node < 4; ++node) {
    cpu_set_t share;
    CPU_ZERO(&share);
    for (const int core : share_of(all, node, 4, 1)) CPU_SET(core, &share);
    EXPECT_TRUE(testing::eventually([&] {
      const cpu_set_t cores = cores_of(cluster.pid(node));
      return CPU_EQUAL(&cores, &share);
    })) << node;
  }
}

}  // namespace
}  // namespace tarn::node
