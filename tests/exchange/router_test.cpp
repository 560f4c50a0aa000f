// Routers on a simulated network, whose messages take random times and so pass one another.
#include "worker/exchange/router.hpp"

#include <gtest/gtest.h>

#include <random>
#include <set>

#include "simworld/timeline.hpp"

namespace tarn::exchange {
namespace {

struct Cluster {
  Cluster(std::uint32_t count, std::size_t window_bytes) : taken(count), neighbours(count) {
    std::vector<NodeId> nodes;
    nodes.reserve(count);
    for (std::uint32_t node = 0; node < count; ++node) nodes.push_back(NodeId{node});
    for (std::uint32_t self = 0; self < count; ++self) {
      const auto transmit = [this, self](NodeId node, const Bundle& bundle, const Task& arrived) {
        ++bundles;
        neighbours[self].insert(node);
        later([=, this] { routers[number(node)].receive(bundle, [=, this] { later(arrived); }); });
      };
      const auto take_in = [this, self](const std::vector<Parcel>& parcels, const Task& done) {
        later([=, this] {
          for (const Parcel& parcel : parcels) taken[self] += parcel.bytes.size();
          done();
        });
      };
      routers.emplace_back(NodeId{self}, nodes, window_bytes, Router::Ports{transmit, take_in});
    }
  }

  void later(Task task) { timeline.add(Duration(random() % 1'000'000), std::move(task)); }
  void run() {
    while (timeline.step(std::chrono::hours(1))) {
    }
  }

  sim::Timeline timeline;
  std::minstd_rand random{1};
  std::deque<Router> routers;
  std::vector<std::size_t> taken;  // Bytes, by node.
  std::vector<std::set<NodeId>> neighbours;
  std::size_t bundles = 0;
};

Buffer bytes(std::size_t size) {
  static const Buffer kZeros = Buffer::adopt(std::vector<std::byte>(1 << 20));
  return kZeros.slice(0, size);
}

// Each sends `size(its number)` bytes to every other. Returns how many heard that all had arrived.
std::uint32_t send_to_all(Cluster& cluster, std::size_t (*size)(std::uint32_t)) {
  const auto count = static_cast<std::uint32_t>(cluster.routers.size());
  std::uint32_t heard = 0;
  for (std::uint32_t from = 0; from < count; ++from) {
    std::vector<Parcel> parcels;
    for (std::uint32_t to = 0; to < count; ++to)
      if (to != from) parcels.push_back({NodeId{to}, Parcel::Kind::kRecords, bytes(size(from))});
    cluster.routers[from].send(std::move(parcels), [&heard] { ++heard; });
  }
  cluster.run();
  std::size_t total = 0;
  for (std::uint32_t from = 0; from < count; ++from) total += size(from);
  for (std::uint32_t to = 0; to < count; ++to) EXPECT_EQ(cluster.taken[to], total - size(to));
  return heard;
}

TEST(Router, AThousandWorkersReachEachOtherInFewBundlesThroughFewNeighbours) {
  Cluster cluster(1000, 16 << 20);
  EXPECT_EQ(send_to_all(cluster, [](std::uint32_t from) -> std::size_t { return 1 + from; }), 1000);
  EXPECT_LT(cluster.bundles, 1000 * 999 / 5);
  for (const std::set<NodeId>& neighbours : cluster.neighbours) EXPECT_LE(neighbours.size(), 38);
}

TEST(Router, ACrampedWindowNeverDeadlocksThoughTheGridIsNotFull) {
  for (const std::uint32_t count : {5, 65, 130}) {
    Cluster cluster(count, 1);
    EXPECT_EQ(send_to_all(cluster, [](std::uint32_t) -> std::size_t { return 100'000; }), count);
  }
}

TEST(Router, ASenderHearsOnlyOnceItsParcelHasBeenTakenIn) {
  Cluster cluster(100, 1 << 20);
  std::optional<std::size_t> taken_by_then;
  cluster.routers[0].send({{NodeId{99}, Parcel::Kind::kRecords, bytes(8)}},
                          [&] { taken_by_then = cluster.taken[99]; });
  cluster.run();
  EXPECT_EQ(cluster.bundles, 2);
  EXPECT_EQ(taken_by_then, 8);
}

TEST(Router, AStandInTakesALostWorkersParcels) {
  Cluster cluster(100, 1 << 20);
  for (Router& router : cluster.routers) router.replace(NodeId{9}, NodeId{50});
  for (const std::uint32_t to : {9, 99})
    cluster.routers[0].send({{NodeId{to}, Parcel::Kind::kRecords, bytes(to)}}, [] {});
  cluster.run();
  EXPECT_EQ(cluster.taken[50], 9);
  EXPECT_EQ(cluster.taken[99], 99);
  EXPECT_EQ(cluster.neighbours[0], (std::set{NodeId{50}, NodeId{99}}));
}

}  // namespace
}  // namespace tarn::exchange
