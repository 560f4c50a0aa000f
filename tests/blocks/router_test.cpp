#include "store/blocks/router.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "simworld/world.hpp"
#include "store/blocks/protocol.hpp"

namespace tarn::blocks {
namespace {

using namespace std::chrono_literals;

// Node 0 has been set aside. It is not silent, but each of its answers takes 5 s.
class SlowLeader : public ::testing::TestWithParam<bool> {
 protected:
  static constexpr net::Method kAsk = 399;
  static constexpr GroupId kAsked{1};

  SlowLeader() {
    world.avoided = {NodeId{0}};
    for (const NodeId id : replicas) {
      sim::Process& node = world.start_node(id);
      node.serve(kAsk, [this, id, &node](const net::Caller&, const Buffer&, net::Responder reply) {
        node.after(id == NodeId{0} ? 5s : 0s, [this, id, reply = std::move(reply)] {
          id == leader ? reply(Payload{}) : reply(not_leader(kAsked, leader));
        });
      });
    }
  }

  // Alone, or as one of many.
  Result<Buffer> call() {
    Router router(
        world.start_client(), [this](GroupId) { return replicas; }, 30s);
    return world.await<Buffer>([&](Done<Buffer> done) {
      if (GetParam()) return router.call(kAsked, {.method = kAsk}, done);
      router.call_each({{kAsked, {.method = kAsk}}},
                       [done](std::size_t, Result<Buffer> reply) { done(std::move(reply)); });
    });
  }

  sim::World world{1};
  const std::vector<NodeId> replicas{NodeId{0}, NodeId{1}, NodeId{2}};
  NodeId leader{0};
};

TEST_P(SlowLeader, IsNotAwaitedOnceAnotherLeads) {
  leader = NodeId{2};
  EXPECT_TRUE(call().ok());
  EXPECT_LT(world.now(), 1s);
}

TEST_P(SlowLeader, IsAwaitedWhileItLeads) {
  EXPECT_TRUE(call().ok());
  EXPECT_LT(world.now(), 7s);
}

INSTANTIATE_TEST_SUITE_P(Calls, SlowLeader, ::testing::Bool());

// As in a cluster where only node 1 has been upgraded, and node 2 is down.
TEST(NoMajority, SaysWhyANodeRefusesTheConnection) {
  constexpr net::Method kAsk = 399;
  constexpr GroupId kAsked{1};
  sim::World world{1};
  const auto answer = [&](NodeId node, const Status& failure) {
    world.start_node(node).serve(kAsk, [failure](const net::Caller&, const Buffer&,
                                                 const net::Responder& reply) { reply(failure); });
  };
  answer(NodeId{0}, {Code::kUnreachable, "it runs another version", Reason::kRefusesConnection});
  answer(NodeId{1}, not_leader(kAsked, std::nullopt));
  answer(NodeId{2}, {Code::kUnreachable, "it is down"});
  Router router(
      world.start_client(),
      [](GroupId) {
        return std::vector{NodeId{0}, NodeId{1}, NodeId{2}};
      },
      5s);
  const Result<Buffer> reply = world.await<Buffer>(
      [&](Done<Buffer> done) { router.call(kAsked, {.method = kAsk}, std::move(done)); });
  EXPECT_EQ(reply.code(), Code::kNoMajority);
  EXPECT_THAT(reply.status().message,
              testing::EndsWith("node 0 and node 2 are not answering (it runs another version)"));
}

}  // namespace
}  // namespace tarn::blocks
