// Routers on a simulated network, whose messages take random times and so pass one another.
#include "worker/exchange/router.hpp"

#include <gtest/gtest.h>

#include <random>

#include "simworld/timeline.hpp"

namespace tarn::exchange {
namespace {

constexpr std::size_t kBundleBytes = 16 << 10;

struct Cluster {
  Cluster(std::uint32_t count, std::size_t lane_bytes) : taken(count), incoming(count) {
    const auto transmit = [this](NodeId node, const Bundle& bundle, const Task& arrived) {
      ++bundles;
      const std::size_t bytes = bundle.bytes();
      most_incoming = std::max(most_incoming, incoming[number(node)] += bytes);
      if (node == frozen) return;
      later([=, this] {
        incoming[number(node)] -= bytes;
        taken[number(node)] += bytes;
        later(arrived);
      });
    };
    while (routers.size() < count) routers.emplace_back(kBundleBytes, lane_bytes, transmit);
  }

  void later(Task task) { timeline.add(Duration(random() % 1'000'000), std::move(task)); }

  // Each of the others sends so many parcels, one by one, to each of the first `recipients`.
  void send(std::uint32_t recipients, int parcels, std::size_t size) {
    static const Buffer kZeros = Buffer::adopt(std::vector<std::byte>(kBundleBytes));
    for (std::size_t from = recipients; from < routers.size(); ++from)
      for (std::uint32_t k = 0; k < parcels * recipients; ++k)
        routers[from].send(
            {{NodeId{k % recipients}, Parcel::Kind::kRecords, kZeros.slice(0, size)}});
    while (timeline.step(std::chrono::hours(1))) {
    }
  }

  sim::Timeline timeline;
  std::minstd_rand random{1};
  std::deque<Router> routers;
  std::optional<NodeId> frozen;
  std::vector<std::size_t> taken;  // Bytes, by node.
  std::vector<std::size_t> incoming;
  std::size_t most_incoming = 0;
  std::size_t bundles = 0;
};

TEST(Router, AThousandSendersDoNotSwampOneWorker) {
  Cluster cluster(1001, kBundleBytes);
  cluster.send(1, 50, kBundleBytes);
  EXPECT_EQ(cluster.taken[0], kBundleBytes * 1000 * 50);
  EXPECT_EQ(cluster.most_incoming, 1000 * kBundleBytes);
}

TEST(Router, AWidenedLaneCarriesMoreAtOnceInLargerBundles) {
  Cluster cluster(2, kBundleBytes);
  cluster.routers[1].widen(NodeId{0}, 64 * kBundleBytes);
  cluster.send(1, 400, kBundleBytes);
  EXPECT_EQ(cluster.taken[0], 400 * kBundleBytes);
  EXPECT_GT(cluster.most_incoming, 32 * kBundleBytes);
  EXPECT_LE(cluster.most_incoming, 64 * kBundleBytes);
  EXPECT_LT(cluster.bundles, 60);
}

TEST(Router, SmallParcelsShareBundles) {
  Cluster cluster(2, 1 << 20);
  cluster.send(1, 100, 10);
  EXPECT_EQ(cluster.taken[0], 1000);
  EXPECT_EQ(cluster.bundles, 2);
}

TEST(Router, AWorkerThatTakesNothingInHoldsUpNoOthersParcels) {
  Cluster cluster(130, 1);
  cluster.frozen = NodeId{7};
  cluster.send(100, 5, 10'000);
  for (std::uint32_t to = 0; to < 100; ++to)
    EXPECT_EQ(cluster.taken[to], to == 7 ? 0 : 30 * 5 * 10'000);
}

}  // namespace
}  // namespace tarn::exchange
