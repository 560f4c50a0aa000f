// A model on every node of a simulated cluster, each seeing only its own calls. The loop takes as
// long as the busiest processor or link needs for what they all chose.
#include <gtest/gtest.h>

#include <random>
#include <set>

#include "placement/model.hpp"

namespace tarn::placement {
namespace {

using Kind = Choice::Kind;

constexpr double kSimulatedBlockBytes = 1 << 20;

struct Scenario {
  std::uint32_t nodes = 16;
  std::uint64_t blocks_per_node = 50;
  int calls_per_node = 4000;
  double ns_per_byte = 3.2;
  double argument_bytes = 100;
  double reads = 1;
  double body_ns = 50'000;
  bool is_skewed = false;  // The first twentieth of the blocks then draws 60% of the calls.
};

class SimulatedLoop {
 public:
  SimulatedLoop(const Scenario& scenario, Policy policy)
      : scenario_(scenario), loads_(scenario.nodes) {
    for (std::uint32_t node = 0; node < scenario.nodes; ++node) nodes_.push_back(NodeId{node});
    for (const NodeId node : nodes_) run_share(node, policy);
  }

  double ns() const { return std::ranges::max(loads_, {}, &Resources::largest).largest(); }
  std::size_t copies() const { return copies_.size(); }

 private:
  std::uint64_t blocks() const { return scenario_.blocks_per_node * scenario_.nodes; }
  NodeId owner_of(std::uint64_t block) const { return nodes_[block / scenario_.blocks_per_node]; }

  std::uint64_t draw_block() {
    const auto unit = [this] { return static_cast<double>(random_() >> 11) * 0x1p-53; };
    const double place = unit();
    const bool is_hot = scenario_.is_skewed && unit() < 0.58;
    return static_cast<std::uint64_t>((is_hot ? place * place / 20 : place) *
                                      static_cast<double>(blocks()));
  }

  void run_share(NodeId self, Policy policy) {
    Links links;
    links.set_rate(scenario_.ns_per_byte);
    Model model({policy, self, nodes_}, links, random_());
    Site site{Average(scenario_.body_ns), Average(scenario_.reads)};
    site.bytes_per_read.add(8);
    std::vector<BlockUse> uses(blocks());
    for (int k = 0; k < scenario_.calls_per_node; ++k) {
      if (k % 16 == 0) model.observe((k + 16.0) / (scenario_.calls_per_node + 16), 0);
      const std::uint64_t block = draw_block();
      const NodeId owner = owner_of(block);
      const Choice choice =
          model.choose(site, uses[block],
                       {.owner = owner,
                        .block_key = block,
                        .block_bytes = std::size_t{1} << 20,
                        .bytes = static_cast<std::size_t>(scenario_.argument_bytes),
                        .blocks = blocks()});
      loads_[number(choice.node)].cpu += scenario_.body_ns;
      if (choice.node != self) {
        send(self, choice.node, scenario_.argument_bytes + 60);
      } else if (choice.kind == Kind::kFetch) {
        send(self, owner, 36);
        send(owner, self, 8 * scenario_.reads);
        loads_[number(self)].cpu += 6 * scenario_.reads;
      }
      if (choice.kind == Kind::kCopy || choice.kind == Kind::kShipToCopy)
        copy(model, block, choice.node, self);
    }
  }

  // Whoever is asked for a block that it lacks gets a copy first.
  void copy(const Model& model, std::uint64_t block, NodeId to, NodeId self) {
    const NodeId owner = owner_of(block);
    if (to == owner || !copies_.emplace(block, to).second) return;
    const Holding holding(nodes_, block);
    const std::uint32_t rank = holding.rank_of(to);
    const NodeId source = to == self  ? model.copy_source(owner, block)
                          : rank == 0 ? owner
                                      : holding.holder((rank - 1) / Holding::kBranches);
    copy(model, block, source, self);
    send(source, to, kSimulatedBlockBytes);
  }

  void send(NodeId from, NodeId to, double bytes) {
    const double cpu_ns = 100 + bytes * kCpuNsPerByte / 2;
    loads_[number(from)] += {.cpu = cpu_ns, .out = bytes * scenario_.ns_per_byte};
    loads_[number(to)] += {.cpu = cpu_ns, .in = bytes * scenario_.ns_per_byte};
  }

  const Scenario scenario_;
  std::vector<NodeId> nodes_;
  std::vector<Resources> loads_;
  std::set<std::pair<std::uint64_t, NodeId>> copies_;
  std::mt19937_64 random_{1};
};

double best_fixed_ns(const Scenario& scenario) {
  double best_ns = std::numeric_limits<double>::infinity();
  for (const double shipped : {0.0, 0.5, 1.0})
    best_ns = std::min(best_ns, SimulatedLoop(scenario, {Policy::Kind::kFraction, shipped}).ns());
  return best_ns;
}

TEST(SimulatedLoop, IsNeverFarBehindTheBestFixedFraction) {
  for (const double ns_per_byte : {3.2, 32.0}) {
    for (const double argument_bytes : {100, 4 << 10, 64 << 10}) {
      for (const double reads : {1, 128, 8192}) {
        for (const bool is_skewed : {false, true}) {
          const Scenario scenario{.calls_per_node = 1000,
                                  .ns_per_byte = ns_per_byte,
                                  .argument_bytes = argument_bytes,
                                  .reads = reads,
                                  .is_skewed = is_skewed};
          EXPECT_LT(SimulatedLoop(scenario, {}).ns(), 1.15 * best_fixed_ns(scenario))
              << ns_per_byte << " ns a byte, " << argument_bytes << " bytes, " << reads
              << " reads, skewed " << is_skewed;
        }
      }
    }
  }
}

TEST(SimulatedLoop, CopiesHotBlocksOnlyAsFarAsTheLinksAllow) {
  Scenario scenario{.calls_per_node = 10'000, .reads = 8192, .is_skewed = true};
  const SimulatedLoop fast(scenario, {});
  EXPECT_LT(fast.ns(), 1.5 * scenario.calls_per_node * scenario.body_ns);  // Shipping takes 10.
  scenario.ns_per_byte = 320;
  EXPECT_LT(SimulatedLoop(scenario, {}).copies(), fast.copies() / 10);
  scenario = {.calls_per_node = 10'000, .reads = 8192};
  EXPECT_EQ(SimulatedLoop(scenario, {}).copies(), 0);
}

// Each caller names a hot owner only a dozen times. Shipping would take 12 times the even time.
TEST(SimulatedLoop, SpreadsAHotSpotOverAThousandNodes) {
  Scenario scenario{.nodes = 1000, .blocks_per_node = 4, .calls_per_node = 1000, .is_skewed = true};
  const double even_ns = scenario.calls_per_node * scenario.body_ns;
  const SimulatedLoop reading_little(scenario, {});
  EXPECT_LT(reading_little.ns(), 1.5 * even_ns);
  EXPECT_LT(reading_little.copies(), 100);
}

}  // namespace
}  // namespace tarn::placement
