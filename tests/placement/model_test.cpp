#include "placement/model.hpp"

#include <gtest/gtest.h>

#include <map>
#include <random>
#include <set>

namespace tarn::placement {
namespace {

using Kind = Choice::Kind;

constexpr std::uint32_t kNodes = 16;
constexpr std::uint64_t kBlocksPerNode = 50;
constexpr std::size_t kBlockBytes = 1 << 20;

std::vector<NodeId> all_nodes(std::uint32_t count = kNodes) {
  std::vector<NodeId> nodes;
  while (nodes.size() < count) nodes.push_back(static_cast<NodeId>(nodes.size()));
  return nodes;
}

Site site_with(double body_ns, double reads) {
  return {.body_ns = Average(body_ns), .reads = Average(reads), .bytes_per_read = Average(8)};
}

Links links_at(double ns_per_byte) {
  Links links;
  links.set_rate(ns_per_byte);
  return links;
}

// One thread of one node. Nothing that it ships is answered unless the test says so.
class Caller {
 public:
  explicit Caller(std::uint32_t self = 0, Policy policy = {}, double ns_per_byte = 0.4)
      : links_(links_at(ns_per_byte)), model({policy, NodeId{self}, nodes_}, links_, self) {}

  Choice call(Site& site, std::uint64_t block, std::size_t bytes = 100) {
    const auto owner = static_cast<NodeId>(block / kBlocksPerNode);
    const Choice choice = model.choose(site, uses_[block], {owner, block, kBlockBytes, bytes});
    if (choice.kind == Kind::kShip || choice.kind == Kind::kShipToCopy)
      model.assign(choice.node, site.body_ns.value());
    return choice;
  }

  // `hot_share` of the calls name the first ten blocks of node 5.
  template <class Take>
  void run_loop(Site site, double hot_share, Take take) {
    constexpr int kCalls = 20'000;
    for (int k = 0; k < kCalls; ++k) {
      model.observe(static_cast<double>(k) / kCalls, 0);
      const std::uint64_t block = std::bernoulli_distribution(hot_share)(random_)
                                      ? 5 * kBlocksPerNode + random_() % 10
                                      : random_() % (kNodes * kBlocksPerNode);
      take(block, call(site, block));
    }
  }

 private:
  const std::vector<NodeId> nodes_ = all_nodes();
  Links links_;
  std::map<std::uint64_t, BlockUse> uses_;
  std::mt19937_64 random_{1};

 public:
  Model model;
};

constexpr std::uint64_t kFarBlock = 3 * kBlocksPerNode;

TEST(Model, RunsCallsOnItsOwnBlocksHere) {
  Site site = site_with(1000, 8192);
  EXPECT_EQ(Caller(3).call(site, kFarBlock).kind, Kind::kHere);
}

TEST(Model, ShipsSmallArgumentsToMuchData) {
  Site site = site_with(1000, 8192);
  const Choice choice = Caller().call(site, kFarBlock);
  EXPECT_EQ(choice.kind, Kind::kShip);
  EXPECT_EQ(choice.node, NodeId{3});
  EXPECT_LT(choice.reasons.ship_ns, choice.reasons.fetch_ns);
}

TEST(Model, FetchesLittleDataForLargeArguments) {
  Site site = site_with(1000, 4);
  EXPECT_EQ(Caller().call(site, kFarBlock, 64 << 10).kind, Kind::kFetch);
}

TEST(Model, MovesNothingForCallsThatOnlyWrite) {
  Caller().run_loop(site_with(50, 0), 0.6, [](std::uint64_t, Choice choice) {
    ASSERT_TRUE(choice.kind == Kind::kFetch || choice.kind == Kind::kHere);
  });
}

TEST(Model, CopiesABlockOnceReuseWillPayForIt) {
  Caller caller;
  Site site = site_with(1000, 8192);
  std::vector<Kind> kinds(100);
  for (Kind& kind : kinds) kind = caller.call(site, kFarBlock, 64 << 10).kind;
  EXPECT_EQ(kinds.front(), Kind::kShip);
  EXPECT_EQ(kinds.back(), Kind::kCopy);
}

TEST(Model, LargerArgumentsNeverFavourShipping) {
  for (const double reads : {1, 100, 10'000}) {
    bool fetched = false;
    for (std::size_t bytes = 8; bytes < 1 << 24; bytes *= 2) {
      Site site = site_with(1000, reads);
      const bool ships = Caller().call(site, kFarBlock, bytes).kind == Kind::kShip;
      EXPECT_FALSE(fetched && ships) << reads << " reads, " << bytes << " bytes";
      fetched = !ships;
    }
    EXPECT_TRUE(fetched);
  }
}

TEST(Model, LeavesEvenCallsWithTheirOwners) {
  int elsewhere = 0;
  Caller().run_loop(site_with(50'000, 8192), 0, [&](std::uint64_t, Choice choice) {
    elsewhere += choice.kind != Kind::kShip && choice.kind != Kind::kHere ? 1 : 0;
  });
  EXPECT_LT(elsewhere, 200);
}

TEST(Model, SpreadsAHotSpotOverFewCopies) {
  std::map<NodeId, int> calls;
  std::set<std::pair<std::uint64_t, NodeId>> copies;
  for (std::uint32_t self = 0; self < kNodes; ++self) {
    Caller(self).run_loop(site_with(20'000, 8192), 0.6, [&](std::uint64_t block, Choice choice) {
      ++calls[choice.node];
      if (choice.kind == Kind::kCopy || choice.kind == Kind::kShipToCopy)
        copies.emplace(block, choice.node);
    });
  }
  for (const auto& [node, count] : calls) EXPECT_LT(count, 1.3 * 20'000) << number(node);
  EXPECT_LT(copies.size(), 200);  // Always fetching would make 12,000.
}

// Each caller names a hot block only a dozen times, and its round trips are mostly queueing.
TEST(Model, SpreadsAHotSpotAmongHundredsOfLoadedNodes) {
  constexpr std::uint32_t kMany = 400;
  constexpr int kCalls = 10'000;
  constexpr std::uint64_t kBlocks = kMany * 20;
  const std::vector<NodeId> nodes = all_nodes(kMany);
  std::mt19937_64 random(1);
  std::map<NodeId, int> calls;
  std::set<std::pair<std::uint64_t, NodeId>> copies;
  for (const NodeId self : nodes) {
    Links links;
    for (int k = 0; k < 400; ++k) links.end(links.begin(NodeId{1}), 100, k == 0 ? 3e5 : 3e7);
    links.set_rate(1.2);
    Model model({{}, self, nodes}, links, random());
    Site site = site_with(3000, 8192);
    std::vector<BlockUse> uses(kBlocks);
    for (int k = 0; k < kCalls; ++k) {
      model.observe(static_cast<double>(k) / kCalls, 0);
      const std::uint64_t block = random() % (k % 5 < 3 ? kBlocks / 20 : kBlocks);
      const Choice choice =
          model.choose(site, uses[block],
                       {static_cast<NodeId>(block / 20), block, kBlockBytes, 100, false, kBlocks});
      model.assign(choice.node, 3000);
      ++calls[choice.node];
      if (choice.kind == Kind::kCopy || choice.kind == Kind::kShipToCopy)
        copies.emplace(block, choice.node);
    }
  }
  for (const auto& [node, count] : calls) EXPECT_LT(count, 3 * kCalls);  // Shipping gives 12 times.
  EXPECT_LT(copies.size(), 5 * kMany);
}

TEST(Model, KeepsALongCallThatReadsLittle) {
  Site site = site_with(50'000, 1);
  EXPECT_EQ(Caller().call(site, kFarBlock).kind, Kind::kFetch);
}

TEST(Model, DoesNotTakeItsOnlyNeighbourForAHotSpot) {
  Caller caller;
  Site site = site_with(50'000, 8192);
  for (int k = 0; k < 500; ++k)
    ASSERT_EQ(caller.call(site, kFarBlock + k % kBlocksPerNode).kind, Kind::kShip);
}

// Shipping these calls takes less of the processors, and fetching less of the links.
Site site_of_equal_ways() { return site_with(1000, 400); }
constexpr std::size_t kEqualArguments = 4096;

TEST(Model, SavesBytesOnlyWhereTheLinksAreTheBottleneck) {
  for (const double ns_per_byte : {0.4, 30.0}) {
    Caller caller(0, {}, ns_per_byte);
    Site site = site_of_equal_ways();
    int fetched = 0;
    for (std::uint64_t block = 0; block < 750; ++block)
      fetched +=
          caller.call(site, (1 + block % 15) * kBlocksPerNode + block / 15, kEqualArguments).kind ==
          Kind::kFetch;
    EXPECT_NEAR(fetched, ns_per_byte > 1 ? 750 : 0, 100);
  }
}

TEST(Model, SparesANodeWithAnUnusualQueueUntilItHasAnswered) {
  for (const Model::Answer& late : {Model::Answer{.bytes = 100, .backlog_ns = 1e8, .callers = 15},
                                    Model::Answer{.bytes = 100, .waited_ns = 1e8, .callers = 15}}) {
    Caller caller;
    Site site = site_of_equal_ways();
    const Model::RoundTrip first = caller.model.sent(NodeId{3}, 0, 100);
    const Model::RoundTrip second = caller.model.sent(NodeId{3}, 0, 100);
    caller.model.answered(first, late);
    EXPECT_EQ(caller.call(site, kFarBlock, kEqualArguments).kind, Kind::kFetch);
    caller.model.answered(second, late);
    EXPECT_EQ(caller.call(site, kFarBlock + 1, kEqualArguments).kind, Kind::kShip);
  }
}

TEST(Model, KeepsAHotNodesQueueAsShortAsAnyOther) {
  const auto calls_started = [](std::uint32_t owners) {
    Caller caller;
    const Site site = site_with(50'000, 8192);
    caller.model.answered(caller.model.sent(NodeId{1}, 0, 100), {.bytes = 100, .callers = 15});
    std::uint32_t calls = 0;
    for (; !caller.model.has_enough_under_way(site); ++calls)
      caller.model.assign(NodeId{1 + calls % owners}, site.body_ns.value());
    return calls;
  };
  EXPECT_GT(calls_started(15), 7 * calls_started(1));
}

TEST(Model, RequestsForCopiesLeadToTheOwner) {
  std::vector<Caller> callers;
  callers.reserve(kNodes);
  for (std::uint32_t self = 0; self < kNodes; ++self)
    callers.emplace_back(self).run_loop(site_with(1000, 1), 0.6, [](auto, auto) {});
  const NodeId owner{5};
  int direct = 0;
  for (std::uint64_t block = 0; block < 100; ++block) {
    for (std::uint32_t start = 0; start < kNodes; ++start) {
      std::uint32_t steps = 0;
      for (NodeId node{start}; node != owner; ++steps) {
        ASSERT_LT(steps, kNodes);
        node = callers[number(node)].model.copy_source(owner, block);
      }
      direct += steps == 1 ? 1 : 0;
    }
  }
  EXPECT_LT(direct, 300);
}

TEST(Holding, OneHolderAsksTheOwnerAndTheRestFormATree) {
  std::vector<NodeId> nodes;
  nodes.reserve(100);
  for (std::uint32_t node = 0; node < 100; ++node) nodes.push_back(NodeId{node});
  const std::span holders = std::span(nodes).subspan(10, 30);
  for (std::uint64_t block = 0; block < 20; ++block) {
    const Holding holding(nodes, block);
    std::map<std::optional<NodeId>, int> asked;
    for (const NodeId node : holders) {
      ++asked[holding.source_among(holders, node)];
      int steps = 0;
      for (std::optional next = node; next && steps < 10; ++steps)
        next = holding.source_among(holders, *next);
      EXPECT_LE(steps, 4);
    }
    EXPECT_EQ(asked[std::nullopt], 1);
    for (const auto& [source, count] : asked) EXPECT_LE(count, 4);
  }
}

TEST(Model, FixedPoliciesShipTheirFraction) {
  for (const char* text : {"fetch", "0.3", "ship"}) {
    const Policy policy = *parse_policy(text);
    Caller caller(0, policy);
    Site site = site_with(50'000, 32);
    int shipped = 0;
    for (int k = 0; k < 10'000; ++k)
      shipped += caller.call(site, kFarBlock).kind == Kind::kShip ? 1 : 0;
    EXPECT_NEAR(shipped / 1e4, policy.shipped, 0.02) << text;
  }
}

TEST(Policy, RefusesWhatItDoesNotKnow) {
  for (const char* text : {"Ship", "1.5", "-0.1", "0.3x", "nan"})
    EXPECT_EQ(parse_policy(text).code(), Code::kInvalid) << text;
}

TEST(SizeClass, BeginsAtItsLeastSize) {
  for (int size = 1; size < kSizeClasses; ++size) {
    EXPECT_EQ(size_class(least_size(size)), size);
    EXPECT_EQ(size_class(least_size(size) - 1), size - 1);
  }
  EXPECT_EQ(size_class(SIZE_MAX), kSizeClasses - 1);
}

}  // namespace
}  // namespace tarn::placement
