// Requests that the library would not send, and nodes that don't belong.
#include "net/branch.hpp"
#include "net/test_cluster.hpp"

namespace tarn::net {
namespace {

TEST(Strangers, ASmallBranchCannotGrowWithoutBound) {
  TestCluster cluster(3);
  const auto bob = cluster.client("bob");
  const auto send = [&](std::size_t leaves, std::size_t pieces) {
    const Branch::Leaf leaf{node_address(1), kEcho, Lane::kBulk,
                            std::vector<std::uint32_t>(pieces)};
    const Branch branch{Duration(kPatient.patience).count(),
                        0,
                        {Buffer::adopt(std::string(100'000, 'x'))},
                        std::vector(leaves, leaf)};
    return cluster.call(*bob, request(node_address(0), branch)).code();
  };
  EXPECT_EQ(send(1, 200), Code::kLimit);
  EXPECT_EQ(send(200, 1), Code::kLimit);
  EXPECT_EQ(send(5000, 0), Code::kLimit);
  EXPECT_EQ(cluster.echoes, 0);
  EXPECT_EQ(send(2, 2), Code::kOk);
}

TEST(Strangers, OnlyItsUserAndTheOperatorLearnWhyAWorkerEnded) {
  TestCluster cluster(3);
  const auto worker = cluster.worker(0);
  cluster.nodes[0]->detach_worker(kProgram, {Code::kNoWorker, "it printed a secret"});
  const auto told = [&](const std::string& user) {
    return text_of(cluster.call(*cluster.client(user), text_request(worker_address(0), kEcho)));
  };
  EXPECT_THAT(told("ada"), testing::HasSubstr("secret"));
  EXPECT_THAT(told(""), testing::HasSubstr("secret"));
  EXPECT_THAT(told("bob"), testing::HasSubstr("has no worker"));
}

TEST(Strangers, ANodeWithAnotherKeyIsDownToWhoeverKnowsBetter) {
  TestCluster cluster(3);
  cluster.nodes[1].reset();
  const auto other =
      make_node_transport(cluster.loop, cluster.config, NodeId{1}, config::make_node_key());
  const auto client = cluster.client("ada");
  ASSERT_TRUE(cluster.call(*client, text_request(node_address(0), kEcho)).ok());
  EXPECT_THAT(cluster.call(*client, text_request(node_address(1), kEcho)),
              FailsWith(Code::kUnreachable, "wrong key"));
}

}  // namespace
}  // namespace tarn::net
