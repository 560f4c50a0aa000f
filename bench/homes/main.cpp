// What a lost or slow machine costs, by arithmetic alone: the time that the busiest node needs for
// its elements, over that in a calm cluster. It gives the median and the worst of several victims.
#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "base/layout/layout.hpp"
#include "placement/slices.hpp"

namespace {

using tarn::Index, tarn::NodeId;
using tarn::layout::kSlices, tarn::layout::Layout, tarn::layout::Point4;

constexpr std::uint32_t kVictims = 12;

struct Design {
  const char* name;
  // For each group of a node, how far round the ring its two followers are.
  std::vector<std::pair<int, int>> followers;
  bool slices = false;
};

std::vector<std::vector<NodeId>> replicas_in(const Design& design, int nodes) {
  std::vector<std::vector<NodeId>> replicas;
  for (int node = 0; node < nodes; ++node) {
    const auto at = [&](int step) { return static_cast<NodeId>((node + step + nodes) % nodes); };
    for (const auto& [second, third] : design.followers)
      replicas.push_back({at(0), at(second), at(third)});
  }
  return replicas;
}

double fatal_pairs(const Design& design, int nodes) {
  std::set<std::pair<NodeId, NodeId>> pairs;
  for (const std::vector<NodeId>& three : replicas_in(design, nodes))
    for (int k = 0; k < 3; ++k) pairs.insert(std::minmax(three[k], three[(k + 1) % 3]));
  return static_cast<double>(2 * pairs.size()) / nodes / (nodes - 1);
}

using Sizes = std::vector<std::array<double, kSlices>>;

Sizes sizes_of(const Layout& layout) {
  Sizes sizes(layout.spec().group_count());
  for (tarn::BlockNumber block = 0; block < layout.block_count(); ++block) {
    sizes[number(layout.group_of(block))][std::countr_zero(layout.slice_of(block))] +=
        static_cast<double>(layout.indices_of(block).size());
  }
  return sizes;
}

double longest_time(const Design& design, int nodes, const Sizes& sizes, NodeId victim,
                    double speed) {
  const auto replicas = replicas_in(design, nodes);
  const tarn::placement::SpeedOf speed_of = [&](NodeId node) { return node == victim ? speed : 1; };
  std::vector<NodeId> leaders(replicas.size());
  std::ranges::transform(replicas, leaders.begin(),
                         [&](const auto& three) { return three[speed_of(three[0]) > 0 ? 0 : 1]; });
  tarn::placement::HomeTable sliced{
      tarn::placement::choose_homes(leaders, replicas, leaders, speed_of)};
  std::vector<std::size_t> fullest;
  for (std::size_t group = 0; group < sizes.size(); ++group)
    if (std::ranges::max(sizes[group]) > 0) fullest.push_back(group);
  if (design.slices) sliced = tarn::placement::spread(sliced.main, replicas, fullest, speed_of);

  std::vector<double> times(nodes);
  for (std::size_t group = 0; group < sizes.size(); ++group) {
    for (int k = 0; k < kSlices; ++k) {
      const NodeId home = sliced.home_of(static_cast<tarn::GroupId>(group), 1U << k);
      times[number(home)] += sizes[group][k] / speed_of(home);
    }
  }
  return std::ranges::max(times);
}

void print_costs(const std::vector<Design>& designs, const Point4& extents, int founders,
                 int nodes) {
  fmt::print("{:4} x {:5} x {:6} {:3} {:3}", extents[1], extents[2], extents[3], founders, nodes);
  for (const Design& design : designs) {
    auto spec =
        *tarn::layout::plan({.rank = 3, .extents = extents}, founders, design.followers.size());
    spec.groups_per_share *= nodes / founders;
    const Sizes sizes = sizes_of(Layout(spec));
    const double calm = longest_time(design, nodes, sizes, {}, 1);
    fmt::print(" |");
    for (const double speed : {0.0, 0.5}) {
      std::vector<double> costs(kVictims);
      for (std::uint32_t k = 0; k < kVictims; ++k)
        costs[k] = longest_time(design, nodes, sizes, NodeId{k * nodes / kVictims}, speed) / calm;
      std::ranges::sort(costs);
      fmt::print("  {:.2f} {:.2f}", costs[kVictims / 2], costs.back());
    }
  }
  fmt::print("\n");
}

}  // namespace

int main() {
  const std::vector<std::pair<int, int>> ring{{1, 2}, {2, 1}};
  const std::vector<std::pair<int, int>> six{{1, 3}, {3, 1}, {-1, 2}, {2, -1}, {-2, -3}, {-3, -2}};
  std::vector<std::pair<int, int>> twelve{{4, 9}, {9, 4}, {-4, 5}, {5, -4}, {-5, -9}, {-9, -5}};
  twelve.insert(twelve.end(), six.begin(), six.end());
  const std::vector<Design> designs{
      {"whole groups", ring}, {"6 peers", six}, {"12 peers", twelve}, {"slices", ring, true}};

  fmt::print(
      "Each design has a machine lost, and then one at half speed. Beside its name are the\n"
      "pairs of 400 machines whose loss stops a group.\n\n{:29}",
      "array, founders, nodes");
  for (const Design& design : designs)
    fmt::print(" |  {:15} {:.1f}%", design.name, 100 * fatal_pairs(design, 400));
  fmt::print("\n");
  print_costs(designs, {1, 32, 2560, 7680}, 12, 12);
  print_costs(designs, {1, 32, 5120, 5120}, 16, 16);
  print_costs(designs, {1, 32, 7680, 10'240}, 48, 48);
  print_costs(designs, {1, 32, 20'480, 32'000}, 400, 400);
  for (const int nodes : {12, 48, 400})
    print_costs(designs, {1, 100, 36'000, 72'000}, nodes, nodes);
  for (const int nodes : {12, 48, 400}) print_costs(designs, {1, 3650, 721, 1440}, nodes, nodes);
  for (const int nodes : {12, 48}) {
    print_costs(designs, {1, 100, 36'000, 72'000}, 3, nodes);
    print_costs(designs, {1, 40, 5120, 10'240}, 3, nodes);
    print_costs(designs, {1, 3650, 721, 1440}, 3, nodes);
  }
}
