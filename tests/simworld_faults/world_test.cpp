#include "simworld/world.hpp"

#include <gtest/gtest.h>

#include <set>

namespace tarn::sim {
namespace {

using namespace std::chrono_literals;

constexpr NodeId kNode{0};

struct Nap {
  static constexpr net::Method kMethod = 1;
  static constexpr net::Lane kLane = net::Lane::kControl;
  using Reply = Nothing;
  std::uint32_t seconds = 0;
  TARN_FIELDS(seconds)
};

class WorldTest : public testing::Test {
 protected:
  WorldTest() {
    net::serve<Nap>(node, [this](const net::Caller&, Nap nap, Done<> done) {
      ++served;
      node.after(std::chrono::seconds(nap.seconds), [done] { done(Nothing{}); });
    });
  }

  Code call(std::uint32_t seconds, net::CallOptions options = {}) {
    return world
        .await([&](Done<> done) { net::call(client, {kNode}, Nap{seconds}, options, done); })
        .code();
  }

  World world{1};
  Process& node = world.start_node(kNode);
  Process& client = world.start_client();
  int served = 0;
};

TEST_F(WorldTest, ASlowAnswerIsNotSilence) {
  EXPECT_EQ(call(60), Code::kOk);
  EXPECT_EQ(call(60, {.timeout = 5s}), Code::kUnreachable);
}

TEST_F(WorldTest, ALostReplyFailsACallThatWasServed) {
  world.network().cut(node.site(), client.site());
  EXPECT_EQ(call(0), Code::kUnreachable);
  EXPECT_EQ(served, 1);
}

TEST_F(WorldTest, NoCallHangsOnALossyNetwork) {
  world.network().loss = world.network().duplication = world.network().straggling = 0.3;
  std::set<Code> codes;
  for (int i = 0; i < 500; ++i) codes.insert(call(i % 3));
  EXPECT_EQ(codes, (std::set{Code::kOk, Code::kUnreachable}));
}

TEST_F(WorldTest, APausedNodeServesLate) {
  node.pause();
  EXPECT_EQ(call(0), Code::kUnreachable);
  EXPECT_EQ(served, 0);
  node.resume();
  world.run_for(1ms);
  EXPECT_EQ(served, 1);
}

TEST_F(WorldTest, ACrashDropsTasksAndObjects) {
  const std::weak_ptr<int> object = node.make<std::shared_ptr<int>>(std::make_shared<int>());
  node.after(2s, [] { ADD_FAILURE(); });
  world.after(1s, [this] { node.crash(); });
  EXPECT_EQ(call(5), Code::kUnreachable);
  world.run_for(5s);
  EXPECT_TRUE(object.expired());
}

TEST_F(WorldTest, AClockJumpFiresOnlyThatProcesssTimers) {
  int fired = 0;
  node.after(1h, [&] { fired += 1; });
  client.after(1h, [&] { fired += 2; });
  node.jump_steady_clock(1h);
  world.run_for(1ms);
  EXPECT_EQ(fired, 1);
}

}  // namespace
}  // namespace tarn::sim
