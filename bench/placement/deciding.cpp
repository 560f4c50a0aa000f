// Times the cost model alone, on the nightly run's stream of calls.
#include <fmt/format.h>

#include <ctime>

#include "nightly/model.hpp"
#include "placement/model.hpp"

namespace {

namespace placement = tarn::placement;
using tarn::NodeId;

double seconds_per_decision(std::uint32_t node_count) {
  constexpr int kLoops = 200;
  constexpr std::size_t kCalls = 25'600;
  const nightly::Size size{.lat = 1280, .lon = 2560};
  const auto columns = static_cast<std::uint64_t>(size.lon / nightly::kTile);
  const std::uint64_t blocks = columns * size.lat / nightly::kTile;
  std::vector<NodeId> nodes;
  while (nodes.size() < node_count) nodes.push_back(static_cast<NodeId>(nodes.size()));
  std::vector<placement::PricedCall> calls;
  while (calls.size() < kCalls) {
    const nightly::Point p = position(size, nightly::kColumn, 0, std::ssize(calls));
    const std::uint64_t block = p.y / nightly::kTile * columns + p.x / nightly::kTile;
    calls.push_back({nodes[block * node_count / blocks], block, 1 << 20, 150});
  }

  placement::Links links;
  placement::Site site{.body_ns = placement::Average(50'000), .reads = placement::Average(8192)};
  const std::clock_t start = std::clock();
  for (int loop = 0; loop < kLoops; ++loop) {
    placement::Model model({.nodes = nodes}, links, loop);
    std::vector<placement::BlockUse> uses(blocks);
    for (const placement::PricedCall& call : calls)
      model.assign(model.choose(site, uses[call.block_key], call).node, site.body_ns.value());
  }
  return static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC / (kLoops * kCalls);
}

}  // namespace

int main() {
  for (const std::uint32_t nodes : {16, 200})
    fmt::print("deciding, on {} nodes: {:.1f} ns a call\n", nodes,
               seconds_per_decision(nodes) * 1e9);
}
