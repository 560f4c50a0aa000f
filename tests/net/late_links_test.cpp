#include "net/late_links.hpp"

#include <gtest/gtest.h>

#include "simworld/world.hpp"

namespace tarn::net {
namespace {

using namespace std::chrono_literals;

constexpr NodeId kNode{0};
constexpr NodeId kOther{1};

// A client that keeps calling one of two nodes, in simulated time.
class LateLink : public ::testing::Test, private Reachability::Owner {
 protected:
  std::optional<NodeId> way_after(Duration span) {
    for (const Duration end = world_.now() + span; world_.now() < end; world_.run_for(50ms)) {
      links_.called(kNode, ++calls_);
      if (!links_.way_round(kNode))
        loop_.after(direct, [this, call = calls_] { links_.answered(kNode, call); });
    }
    return links_.way_round(kNode);
  }

  Duration direct = 1ms;
  Duration round = 2ms;
  int pings = 0;

 private:
  void ping_through(NodeId first, NodeId to, Method /*method*/, Duration patience,
                    Done<Buffer> done) override {
    ++pings;
    const Duration takes = first == to ? direct : round;
    loop_.after(std::min(takes, patience),
                [=] { takes < patience ? done(Buffer()) : done(Status{Code::kUnreachable}); });
  }
  void abandon_links(NodeId /*node*/) override {}
  const std::vector<config::Node>& members() const override { return members_; }
  bool has_several_machines() const override { return true; }
  bool are_neighbours(NodeId /*one*/, NodeId /*other*/) const override { return true; }

  std::vector<config::Node> members_{{kNode}, {kOther}};
  sim::World world_{1};
  Scheduler& loop_ = world_.start_client();
  Reachability reachability_{loop_, *this, NodeId{9}};
  LateLinks links_{loop_, *this, reachability_};
  CallNumber calls_ = 0;
};

TEST_F(LateLink, IsNotLookedForWhileAnswersArePrompt) {
  EXPECT_EQ(way_after(60s), std::nullopt);
  EXPECT_EQ(pings, 0);
}

TEST_F(LateLink, IsGoneRoundUntilItIsMended) {
  direct = 400ms;
  EXPECT_EQ(way_after(3s), kOther);
  EXPECT_EQ(way_after(60s), kOther);
  direct = 1ms;
  EXPECT_EQ(way_after(2s), std::nullopt);
}

TEST_F(LateLink, IsKeptIfTheOtherWayIsLittleBetter) {
  direct = 400ms;
  round = 200ms;
  EXPECT_EQ(way_after(60s), std::nullopt);
}

TEST_F(LateLink, IsTakenAgainOnceTheOtherWayIsSilent) {
  direct = 400ms;
  ASSERT_EQ(way_after(3s), kOther);
  round = 1h;
  EXPECT_EQ(way_after(1s), std::nullopt);
}

}  // namespace
}  // namespace tarn::net
