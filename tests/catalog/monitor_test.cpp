#include "store/catalog/monitor.hpp"

#include <gmock/gmock.h>

#include "catalog/sample_maps.hpp"
#include "simworld/world.hpp"

namespace tarn::catalog {
namespace {

using ::testing::ElementsAre;

// The catalog's leader, and three nodes that only answer its probes.
class Probed : public ::testing::Test {
 protected:
  Probed() {
    for (const std::uint32_t node : {0, 1, 2}) {
      net::serve<Probe>(world.start_node(NodeId{node}),
                        [this, node](const net::Caller&, const Probe& probe, auto done) {
                          if (silent == node) return done(fault(Code::kUnreachable, "it is late"));
                          if (!probe.map.empty()) versions.at(node) = probe.version;
                          done(ProbeReply{versions.at(node)});
                        });
    }
    world.on_request = [this](sim::Process&, const net::Request& request) {
      if (!wire::decode<Probe>(flatten(request.payload))->map.empty())
        given_map.push_back(number(request.to.node));
    };
  }

  void change_map() {
    ClusterMap map = cache.map();
    ++map.version;
    cache.learn(map);
  }

  // Gives the nodes to which the map was sent.
  std::vector<std::uint32_t> round() {
    std::ignore = world.await<Nothing>(
        [this](const Done<>& done) { monitor.probe({}, [done] { done(Nothing{}); }); });
    return std::exchange(given_map, {});
  }

  sim::World world{1};
  MapCache cache{*first_map(members_of({1, 1, 1})), {}};
  Monitor monitor{world.start_client(), cache, {}};
  std::array<std::uint64_t, 3> versions{1, 1, 1};
  std::optional<std::uint32_t> silent;
  std::vector<std::uint32_t> given_map;
};

TEST_F(Probed, ANodeThatMissesAProbeIsNotSentTheMapThatItHas) {
  change_map();
  EXPECT_THAT(round(), ElementsAre(0, 1, 2));
  silent = 1;
  EXPECT_THAT(round(), ElementsAre());
  EXPECT_THAT(round(), ElementsAre());
  silent.reset();
  EXPECT_THAT(round(), ElementsAre());
}

TEST_F(Probed, ANodeThatReturnsWithAnOldMapHasTheNewOneAfterOneRound) {
  silent = 1;
  round();
  change_map();
  EXPECT_THAT(round(), ElementsAre(0, 2));
  silent.reset();
  versions[2] = 1;
  EXPECT_THAT(round(), ::testing::UnorderedElementsAre(1, 2));
  EXPECT_THAT(versions, ElementsAre(2, 2, 2));
  EXPECT_TRUE(monitor.health().silent.empty());
}

}  // namespace
}  // namespace tarn::catalog
