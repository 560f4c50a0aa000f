#include "net/failure_detector/failure_detector.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "net/frame.hpp"
#include "simworld/world.hpp"

namespace tarn::failure_detector {
namespace {

using namespace std::chrono_literals;
using ::testing::ElementsAre;
using ::testing::IsEmpty;

// A program that waits for all the nodes, in simulated time.
class Watched {
 public:
  explicit Watched(std::uint32_t count) {
    std::vector<NodeId> nodes;
    for (std::uint32_t k = 0; k < count; ++k) {
      sim::Process& node = world.start_node(nodes.emplace_back(NodeId{k}));
      node.make<Deputy>(node);
      node.serve(net::kDirectPing, [this, &node](const auto&, const auto&, net::Responder respond) {
        if (broken) return respond(fault(Code::kUnreachable, "the connection was closed"));
        const Duration delay = longest_delay / 100 * (node.random() % 100);
        node.after(delay, [respond = std::move(respond)] { respond(Payload{}); });
      });
    }
    world.on_request = [this](sim::Process& sender, const net::Request& request) {
      if (&sender == &program) called.insert(request.to.node);
    };
    detector = &program.make<FailureDetector>(
        program, [this](NodeId node, const auto&) { doubts.push_back(node); });
    detector->watch(1, nodes, [this](NodeId node, Duration) { silent.insert(node); });
    world.run_for(1s);
  }

  sim::World world{1};
  sim::Process& program = world.start_client();
  FailureDetector* detector = nullptr;
  Duration longest_delay{};
  bool broken = false;
  std::set<NodeId> silent;
  std::vector<NodeId> doubts;
  std::set<NodeId> called;
};

TEST(FailureDetector, FindsAPausedNodeAsSoonAmongManyAsAmongFew) {
  for (const auto& [count, within] : {std::pair(3U, 225ms), {16U, 225ms}, {1000U, 225ms}}) {
    Watched cluster(count);
    const NodeId last{count - 1};
    cluster.world.node(last)->pause();
    cluster.world.run_for(within);
    EXPECT_THAT(cluster.silent, ElementsAre(last)) << count;
    EXPECT_THAT(cluster.doubts, ElementsAre(last)) << count;
    EXPECT_LE(cluster.called.size(), 33);
  }
}

TEST(FailureDetector, FindsAPausedDeputy) {
  Watched cluster(200);
  cluster.world.node(NodeId{0})->pause();
  cluster.world.run_for(275ms);
  EXPECT_THAT(cluster.silent, ElementsAre(NodeId{0}));
}

TEST(FailureDetector, TakesNoLostMachineForLoad) {
  Watched cluster(3);
  cluster.detector->set_machines({{NodeId{0}, 0}, {NodeId{1}, 0}, {NodeId{2}, 1}});
  cluster.world.node(NodeId{0})->pause();
  cluster.world.node(NodeId{1})->pause();
  cluster.world.run_for(275ms);
  EXPECT_THAT(cluster.silent, ElementsAre(NodeId{0}, NodeId{1}));
}

TEST(FailureDetector, TakesNoNodeForSilentUnderASuddenLoad) {
  for (const std::uint32_t count : {16, 200}) {
    Watched cluster(count);
    cluster.longest_delay = 1500ms;
    cluster.world.run_for(20s);
    EXPECT_THAT(cluster.silent, IsEmpty()) << count;

    cluster.world.node(NodeId{5})->pause();
    cluster.world.run_for(15s);
    EXPECT_THAT(cluster.silent, ElementsAre(NodeId{5})) << count;
  }
}

TEST(FailureDetector, IsQuickAgainOnceTheLoadHasGone) {
  Watched cluster(16);
  cluster.longest_delay = 500ms;
  cluster.world.run_for(5s);
  cluster.longest_delay = {};
  cluster.world.run_for(15s);
  cluster.world.node(NodeId{5})->pause();
  cluster.world.run_for(275ms);
  EXPECT_THAT(cluster.silent, ElementsAre(NodeId{5}));
}

TEST(FailureDetector, HearsNodesAgainWhoseConnectionsBroke) {
  Watched cluster(16);
  cluster.broken = true;
  cluster.world.run_for(2s);
  cluster.broken = false;
  cluster.world.run_for(3s);
  cluster.silent.clear();
  cluster.world.run_for(20s);
  EXPECT_THAT(cluster.silent, IsEmpty());
}

TEST(FailureDetector, BlamesNobodyForItsOwnPause) {
  Watched cluster(16);
  for (int round = 0; round < 10; ++round) {
    cluster.program.pause();
    cluster.world.run_for(3s);
    cluster.program.resume();
    cluster.world.run_for(30ms);
  }
  EXPECT_THAT(cluster.silent, IsEmpty());
}

}  // namespace
}  // namespace tarn::failure_detector
