// What the default layout gives, by arithmetic alone: the balance of some common shapes, and for
// the nightly run's field, the halos and the busiest machine's load with runs of several sizes.
#include <fmt/format.h>

#include <chrono>
#include <numeric>

#include "base/layout/layout.hpp"
#include "model.hpp"

namespace {

using tarn::BlockNumber, tarn::Domain, tarn::Index;
using tarn::catalog::LayoutSpec;
using tarn::layout::divide_up, tarn::layout::Layout, tarn::layout::Point4;

constexpr std::uint32_t kGroupsPerShare = 2;

template <int Rank>
LayoutSpec plan(const Domain<Rank>& domain, std::uint32_t machines) {
  return *tarn::layout::plan(domain.erased(), machines, kGroupsPerShare);
}

std::uint32_t machine_of(const Layout& layout, const Point4& index) {
  return number(layout.group_of(layout.place_of(index).block)) / kGroupsPerShare;
}

template <class Work>
double ns_each(int count, Work work) {
  const auto start = std::chrono::steady_clock::now();
  for (int k = 0; k < count; ++k) work(k);
  const std::chrono::duration<double, std::nano> time = std::chrono::steady_clock::now() - start;
  return time.count() / count;
}

template <int Rank>
void print_shape(const Domain<Rank>& domain) {
  for (const std::uint32_t machines : {3, 7, 8, 16, 128, 400}) {
    const Layout layout(plan(domain, machines));
    std::vector<double> blocks(machines);
    for (const tarn::GroupId group : layout.groups())
      for (const auto& stretch : layout.blocks_of(group))
        blocks[number(group) / kGroupsPerShare] += static_cast<double>(stretch.count);
    const double mean = static_cast<double>(layout.block_count()) / machines;
    volatile std::uint32_t sink = 0;
    const auto count = static_cast<double>(layout.block_count());
    fmt::print(
        "{:24} {:4} machines: block {:16} box {:24} {:9.1f} each, {:.2f} to {:.2f}; plan {:3.0f} "
        "us, group_of {:.0f} ns\n",
        layout.text_of(layout.spec().extents), machines, layout.text_of(layout.spec().block),
        layout.text_of(layout.box_extents()), mean, std::ranges::min(blocks) / mean,
        std::ranges::max(blocks) / mean,
        ns_each(100, [&](int) { sink = plan(domain, machines).first_share; }) / 1000,
        ns_each(100'000, [&](int k) {
          sink = number(layout.group_of(static_cast<BlockNumber>(k * 1e-5 * count)));
        }));
  }
}

// Relative to the mean, in each of several cycles. Sorted.
std::vector<double> busiest_loads(const Layout& layout, const nightly::Size& size) {
  constexpr int kCycles = 9;
  constexpr Index kSamplesEach = 5000;
  std::vector<double> loads;
  for (int cycle = 0; cycle < kCycles; ++cycle) {
    std::vector<double> accesses(layout.spec().shares);
    for (Index k = 0; k < kSamplesEach * std::ssize(accesses); ++k) {
      const nightly::Point p = position(size, nightly::kLookup, cycle, k);
      ++accesses[machine_of(layout, {0, p.level, p.y, p.x})];
    }
    loads.push_back(std::ranges::max(accesses) / kSamplesEach);
  }
  std::ranges::sort(loads);
  return loads;
}

// The part of the field that crosses between machines in a cycle's sweeps, without the corners.
double halo_of(const Layout& layout, const nightly::Size& size) {
  constexpr int kSamples = 1'000'000;
  Index crossings = 0;
  for (int k = 0; k < kSamples; ++k) {
    const auto y = static_cast<Index>(nightly::mix(2 * k + 1) % size.lat);
    const auto x = static_cast<Index>(nightly::mix(2 * k + 2) % size.lon);
    const std::uint32_t here = machine_of(layout, {0, 0, y, x});
    const Index below = y + nightly::kTile < size.lat ? y + nightly::kTile : y;
    crossings += machine_of(layout, {0, 0, below, x}) != here ? 1 : 0;
    crossings += machine_of(layout, {0, 0, y, (x + nightly::kTile) % size.lon}) != here ? 1 : 0;
  }
  return 2.0 * size.sweeps * static_cast<double>(crossings) / kSamples / nightly::kTile;
}

void print_skew(Index lat, Index lon, std::uint32_t machines) {
  const nightly::Size size{.lat = lat, .lon = lon};
  const auto print = [&](const char* name, const LayoutSpec& spec) {
    const Layout layout(spec);
    const std::vector<double> loads = busiest_loads(layout, size);
    fmt::print("  {:8} box {:22} halo {:4.1f}%, busiest {:5.2f} (at worst {:5.2f})\n", name,
               layout.text_of(layout.box_extents()), 100 * halo_of(layout, size),
               loads[loads.size() / 2], loads.back());
  };
  fmt::print("{} x {} on {} machines, {} MiB each\n", lat, lon, machines,
             size.elements() * 8 / machines >> 20);
  LayoutSpec spec = plan(Domain{nightly::kLevels, lat, lon}, machines);
  print("default", spec);
  spec.block = {1, nightly::kLevels, nightly::kTile, nightly::kTile};
  const Point4 tiles{1, 1, lat / nightly::kTile, lon / nightly::kTile};
  const Index each = divide_up(tiles[2] * tiles[3], machines);
  for (const Index side : {4, 8, 16, 32, 64}) {
    spec.deal = {{0, 0, 1, 1}, tiles, {1, 1, side, 1}, side * side};
    if (side * side < each) print("runs", spec);
  }
  spec.deal = {{0, 0, 1, 1}, tiles, {1, 1, std::lround(std::sqrt(each)), 1}, each};
  print("one run", spec);
}

}  // namespace

int main() {
  print_shape(Domain{32, 512, 640});
  print_shape(Domain{32, 1280, 2560});
  print_shape(Domain{1280, 2560});
  print_shape(Domain{32, 2560, 5120});
  print_shape(Domain{3650, 721, 1440});
  print_shape(Domain{721, 1440});
  print_shape(Domain{3650, 180, 360});
  print_shape(Domain{900, 1100, 24});
  print_shape(Domain{5740, 130, 190});
  print_shape(Domain{512, 512, 512});
  print_shape(Domain{30'000, 1700});
  print_shape(Domain{20'000, 40'000});
  print_shape(Domain{409'600});
  print_shape(Domain{13'107'200});
  print_skew(1280, 2560, 16);
  print_skew(2560, 5120, 16);
  print_skew(10'240, 20'480, 128);
  print_skew(10'240, 25'600, 400);
  for (const std::uint32_t machines : {16, 128, 400}) print_skew(245'760, 491'520, machines);
}
