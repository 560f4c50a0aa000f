#include "net/reachability.hpp"

#include <gtest/gtest-spi.h>

#include "net/test_cluster.hpp"
#include "simworld/world.hpp"

namespace tarn::net {
namespace {

// No ping is ever answered.
class Cut final : public Reachability::Owner {
  void ping_through(NodeId /*first*/, NodeId /*to*/, Method /*method*/, Duration /*patience*/,
                    Done<Buffer> /*done*/) override {}
  void abandon_links(NodeId /*node*/) override {}
  const std::vector<config::Node>& members() const override { return members_; }
  bool has_several_machines() const override { return true; }
  bool are_neighbours(NodeId /*one*/, NodeId /*other*/) const override { return true; }

  std::vector<config::Node> members_{{.id = NodeId{0}, .machine = "a"},
                                     {.id = NodeId{1}, .machine = "b"},
                                     {.id = NodeId{3}, .machine = "c"}};
};

TEST(Reachability, AnAnswerFromBeforeACutHidesItOnlyBriefly) {
  constexpr NodeId kPeer{1};
  TestCluster none(0);
  Cut cut;
  Reachability reachability(none.loop, cut, NodeId{0});
  reachability.sent(kPeer, true);
  none.run_until([&] { return reachability.is_silent(kPeer); });
  reachability.heard(kPeer, true);
  EXPECT_FALSE(reachability.is_silent(kPeer));
  const Time end = none.loop.now() + seconds(10);
  none.run_until([&] { return reachability.is_silent(kPeer) || none.loop.now() > end; });
  EXPECT_TRUE(reachability.is_silent(kPeer));
}

TEST(Reachability, ANodeIsCutOffThoughItReachesOneThatIsNoMember) {
  sim::World world(1);
  Cut cut;
  Reachability reachability(world.start_client(), cut, NodeId{0});
  for (int round = 0; round < 30; ++round) {
    for (const std::uint32_t node : {1, 2, 3}) reachability.sent(NodeId{node}, true);
    reachability.heard(NodeId{2}, true);
    world.run_for(milliseconds(100));
  }
  EXPECT_TRUE(reachability.is_cut_off());
  reachability.heard(NodeId{3}, true);
  EXPECT_FALSE(reachability.is_cut_off());
}

// Node 0's side has the lower half of the nodes. Only `bridge` reaches the upper half too.
class TwoSides final : public Reachability::Owner {
 public:
  static constexpr std::uint32_t kNodes = 24;

  explicit TwoSides(NodeId bridge, std::uint32_t nodes = kNodes) : bridge_(bridge) {
    for (std::uint32_t node = 0; node < nodes; ++node)
      members_.push_back({.id = NodeId{node}, .machine = std::to_string(node)});
  }

  sim::World world{1};
  Scheduler& loop = world.start_client();
  Reachability reachability{loop, *this, NodeId{0}};

 private:
  void ping_through(NodeId first, NodeId to, Method /*method*/, Duration patience,
                    Done<Buffer> done) override {
    const bool arrives = first == bridge_ || number(std::max(first, to)) < members_.size() / 2;
    loop.after(arrives ? milliseconds(1) : patience, [=, this] {
      if (arrives && first == to) reachability.heard(to, true);
      arrives ? done(Buffer()) : done(Status{Code::kUnreachable});
    });
  }
  void abandon_links(NodeId /*node*/) override {}
  const std::vector<config::Node>& members() const override { return members_; }
  bool has_several_machines() const override { return true; }
  bool are_neighbours(NodeId /*one*/, NodeId /*other*/) const override { return true; }

  const NodeId bridge_;
  std::vector<config::Node> members_;
};

TEST(Reachability, FindsTheOneWayRoundThoughItIsAStranger) {
  for (std::uint32_t bridge = 3; bridge < TwoSides::kNodes / 2; ++bridge) {
    TwoSides sides(NodeId{bridge});
    for (int round = 0; round < 70; ++round) {
      for (const std::uint32_t node : {1, 2, 20}) sides.reachability.sent(NodeId{node}, true);
      for (const std::uint32_t node : {1, 2}) sides.reachability.heard(NodeId{node}, true);
      sides.world.run_for(milliseconds(100));
    }
    EXPECT_EQ(sides.reachability.detour_to(NodeId{20}), NodeId{bridge});
  }
}

TEST(Reachability, FindsTheOneWayRoundInAGrid) {
  for (const std::uint32_t bridge : {3, 5, 9, 10, 40}) {
    TwoSides sides(NodeId{bridge}, 100);
    for (int round = 0; round < 300; ++round) {
      for (const std::uint32_t node : {1, 2, 77}) sides.reachability.sent(NodeId{node}, true);
      for (const std::uint32_t node : {1, 2}) sides.reachability.heard(NodeId{node}, true);
      sides.world.run_for(milliseconds(100));
    }
    EXPECT_EQ(sides.reachability.detour_to(NodeId{77}), NodeId{bridge});
  }
}

// An open bug: only neighbours and peers are tried.
TEST(Reachability, IsExpectedToMissAWayRoundBeyondItsNeighboursInAGrid) {
  constexpr NodeId kBridge{35};
  TwoSides sides(kBridge, 100);
  for (int round = 0; round < 600; ++round) {
    for (const std::uint32_t node : {1, 2, 77}) sides.reachability.sent(NodeId{node}, true);
    for (const std::uint32_t node : {1, 2}) sides.reachability.heard(NodeId{node}, true);
    sides.world.run_for(milliseconds(100));
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(sides.reachability.detour_to(NodeId{77}), kBridge), "kBridge");
}

// Counts the pings that one node of a grid sends through third nodes.
class Crowd final : public Reachability::Owner {
 public:
  explicit Crowd(std::uint32_t nodes_on_machine) {
    for (std::uint32_t node = 0; node < 100; ++node)
      members_.push_back({.id = NodeId{node}, .machine = std::to_string(node / nodes_on_machine)});
  }

  bool third_nodes_get_through = false;

  auto detours() const {
    return std::ranges::count_if(reachability_.unreachable(),
                                 [](const Unreachable& peer) { return peer.detour.has_value(); });
  }

  // Node 99 calls the first 20, of which the first `silent` don't answer.
  int searches_within(Duration time, std::uint32_t silent) {
    for (const Duration end = world_.now() + time; world_.now() < end;) {
      for (std::uint32_t node = 0; node < 20; ++node) {
        reachability_.sent(NodeId{node}, true);
        if (node >= silent) reachability_.heard(NodeId{node}, true);
      }
      world_.run_for(milliseconds(100));
    }
    return std::exchange(searches_, 0);
  }

 private:
  void ping_through(NodeId first, NodeId to, Method /*method*/, Duration /*patience*/,
                    Done<Buffer> done) override {
    if (first == to) return;
    ++searches_;
    if (third_nodes_get_through) done(Buffer());
  }
  void abandon_links(NodeId /*node*/) override {}
  const std::vector<config::Node>& members() const override { return members_; }
  bool has_several_machines() const override { return true; }
  bool are_neighbours(NodeId /*one*/, NodeId /*other*/) const override { return true; }

  sim::World world_{1};
  Reachability reachability_{world_.start_client(), *this, NodeId{99}};
  std::vector<config::Node> members_;
  int searches_ = 0;
};

TEST(Reachability, SeeksNoDetourWhileMostMachinesAreSilentUnlessThatLasts) {
  Crowd storm(1);
  EXPECT_EQ(storm.searches_within(seconds(9), 15), 0);
  EXPECT_GT(storm.searches_within(seconds(3), 15), 0);
  EXPECT_GT(Crowd(1).searches_within(seconds(2), 5), 0);
  EXPECT_GT(Crowd(15).searches_within(seconds(2), 15), 0);
}

TEST(Reachability, SeeksOnePeerASecondIfMostFallSilentAndAllOnceOneIsFound) {
  Crowd overloaded(1);
  overloaded.searches_within(seconds(1), 0);
  EXPECT_LE(overloaded.searches_within(seconds(9), 15), 2 * 9);

  Crowd cut(1);
  cut.third_nodes_get_through = true;
  cut.searches_within(seconds(1), 0);
  cut.searches_within(seconds(2), 15);
  EXPECT_EQ(cut.detours(), 15);
}

}  // namespace
}  // namespace tarn::net
