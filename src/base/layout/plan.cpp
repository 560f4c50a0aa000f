// Chooses a domain's block shape and how its blocks go to shares.
#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>
#include <tuple>
#include <utility>

#include "base/layout/layout.hpp"
#include "base/layout/plan_deal.hpp"
#include "base/layout/shapes.hpp"

namespace tarn::layout {
namespace {

using catalog::LayoutSpec;

constexpr Index kMaxExtent = Index{1} << 43;  // Times the largest block, this fits detail::Divisor.
constexpr Index kMaxBlocks = Index{1} << 31;
constexpr Index kMostBlocksPerOthers = 16;

// The grid that gives the busiest share the fewest units, then uses most shares, then cuts least
// area.
Point4 best_grid(const Point4& units, const Point4& extents, Index shares) {
  Point4 best{1, 1, 1, 1};
  const auto score = [&](const Point4& grid) {
    double load = 1;
    double cuts = 0;
    for (int a = 0; a < kMaxRank; ++a) {
      load *= static_cast<double>(divide_up(units[a], grid[a]));
      cuts += static_cast<double>(grid[a] - 1) / static_cast<double>(extents[a]);
    }
    return std::tuple(load, -Lattice{.count = grid}.size(), cuts);
  };
  for (Index i = 1; i <= std::min(units[0], shares); ++i) {
    for (Index j = 1; j <= std::min(units[1], shares / i); ++j) {
      for (Index k = 1; k <= std::min(units[2], shares / i / j); ++k) {
        const Point4 grid{i, j, k, std::clamp<Index>(units[3], 1, shares / i / j / k)};
        if (score(grid) < score(best)) best = grid;
      }
    }
  }
  return best;
}

std::string shape_text(const Point4& extents, int rank) {
  return fmt::format("{}", fmt::join(extents.end() - rank, extents.end(), " x "));
}

Status check(const detail::AnyDomain& domain) {
  const std::string shape = shape_text(domain.extents, domain.rank);
  const auto [least, most] = std::minmax_element(domain.extents.begin(), domain.extents.end());
  if (*least < 0) return fault(Code::kInvalid, "the domain {} has a negative extent", shape);
  const Index max_elements = kMaxBlocks * kLargestDefaultBlock / 16;
  Point4 spans = domain.extents;  // Strides must not overflow, even in an empty domain.
  std::ranges::replace(spans, 0, 1);
  if (*most > kMaxExtent || capped_product(spans, max_elements) > max_elements)
    return fault(Code::kInvalid,
                 "the domain {} is too large: it may have 2^44 elements, and 2^43 along one axis. "
                 "Check its extents, or use several arrays",
                 shape);
  const auto max_block = static_cast<Index>(codec::kMaxBlockElements);
  Point4 chosen = domain.block;
  std::ranges::replace(chosen, 0, 1);
  if (std::ranges::min(chosen) < 1 || capped_product(chosen, max_block) > max_block)
    return fault(Code::kInvalid,
                 "the block shape {} is not allowed: no extent may be negative, and their "
                 "product may be at most {}",
                 shape_text(domain.block, domain.rank), max_block);
  return {};
}

Status check_block_count(const LayoutSpec& spec, const Point4& block, const Point4& lanes) {
  const Point4 blocks = divided_up(divided_up(spec.extents, lanes), block);
  if (capped_product(blocks, kMaxBlocks) * product(lanes) <= kMaxBlocks) return {};
  return fault(Code::kInvalid,
               "the domain {} would have over 2^31 blocks of {}. Choose larger blocks",
               shape_text(spec.extents, spec.rank), shape_text(block, spec.rank));
}

// For the cyclic distributions.
Result<LayoutSpec> with_grid(LayoutSpec spec) {
  // Small arrays use few shares. Starting each shape elsewhere spreads them over the cluster.
  spec.first_share = XXH3_64bits(spec.extents.data(), sizeof spec.extents) % spec.shares;
  const bool cyclic = spec.distribution == Distribution::cyclic;
  if (cyclic) spec.grid = best_grid(spec.extents, spec.extents, spec.shares);
  if (spec.block == Point4{})
    spec.block = near_cube(divided_up(spec.extents, spec.grid), block_target(spec));
  if (Status status = check_block_count(spec, spec.block, spec.grid); !status.ok()) return status;
  if (!cyclic)
    spec.grid = best_grid(divided_up(spec.extents, spec.block), spec.extents, spec.shares);
  return spec;
}

bool has_domain(const LayoutSpec& spec, const detail::AnyDomain& domain) {
  return spec.rank == domain.rank && spec.extents == domain.extents &&
         spec.distribution == domain.distribution;
}

// One of `others` that has this domain and these blocks.
const LayoutSpec* find(std::span<const LayoutSpec> others, const detail::AnyDomain& domain,
                       const Point4& block) {
  const auto found = std::ranges::find_if(others, [&](const LayoutSpec& other) {
    return has_domain(other, domain) && other.block == block;
  });
  return found == others.end() ? nullptr : &*found;
}

// Whether two layouts of one domain give each index to the same group.
bool are_together(LayoutSpec a, LayoutSpec b) {
  for (LayoutSpec* spec : {&a, &b})
    for (int axis = 0; axis < kMaxRank; ++axis)
      spec->deal.cell[axis] *= std::exchange(spec->block[axis], 1);
  return a == b;
}

Index blocks_in(const LayoutSpec& spec) { return product(divided_up(spec.extents, spec.block)); }

Result<LayoutSpec> with_deal(const LayoutSpec& spec, std::span<const LayoutSpec> others) {
  constexpr Point4 kOneLane{1, 1, 1, 1};
  if (spec.block != Point4{})
    if (Status status = check_block_count(spec, spec.block, kOneLane); !status.ok()) return status;
  const LayoutSpec own = with_own_deal(spec);
  LayoutSpec best = own;
  // Among arrays of one size, one that it is beside anyway comes first.
  std::pair best_rank{product(spec.extents) - 1, true};
  for (const LayoutSpec& other : others) {
    if (product(other.extents) < best_rank.first) continue;
    const std::optional<LayoutSpec> beside = with_deal_of(spec, other);
    const std::pair rank{product(other.extents), beside && are_together(*beside, own)};
    if (!beside || rank <= best_rank) continue;
    // Blocks must divide the other's cells, whose extents may have no large factor.
    if (blocks_in(*beside) > kMostBlocksPerOthers * std::max(blocks_in(own), blocks_in(other)))
      continue;
    best = rank.second ? own : *beside;
    best_rank = rank;
  }
  if (Status status = check_block_count(best, best.block, kOneLane); !status.ok()) return status;
  return best;
}

}  // namespace

Result<LayoutSpec> plan(const detail::AnyDomain& domain, std::uint32_t shares,
                        std::uint32_t groups_per_share, std::span<const LayoutSpec> others) {
  if (const LayoutSpec* same = find(others, domain, domain.block)) return *same;
  if (Status status = check(domain); !status.ok()) return status;
  LayoutSpec spec{.rank = static_cast<std::uint8_t>(domain.rank),
                  .distribution = domain.distribution,
                  .extents = domain.extents,
                  .block = domain.block,
                  .shares = shares,
                  .groups_per_share = groups_per_share};
  if (spec.block != Point4{} && std::ranges::min(spec.block) == 0) {
    spec.block = completed_block(spec);
    if (const LayoutSpec* same = find(others, domain, spec.block)) return *same;
  }
  Result<LayoutSpec> planned =
      domain.distribution == Distribution::block ? with_deal(spec, others) : with_grid(spec);
  if (!planned.ok() || domain.block != Point4{}) return planned;
  // The second are the default blocks of arrays that have no deal.
  for (const Point4& block : {planned->block, usual_block(spec)})
    if (const LayoutSpec* same = find(others, domain, block)) return *same;
  return planned;
}

Result<LayoutSpec> plan_loop(const detail::AnyDomain& domain, std::uint32_t shares,
                             std::uint32_t groups_per_share, std::span<const LayoutSpec> others) {
  Result<LayoutSpec> planned = plan(domain, shares, groups_per_share, others);
  if (!planned.ok() || find(others, domain, planned->block) != nullptr || domain.block != Point4{})
    return planned;
  // An array of a few large blocks would hold the loop to a few nodes.
  const auto nodes_of = [&](const LayoutSpec& spec) {
    return std::min<std::uint64_t>(Layout(spec).block_count(), shares);
  };
  for (const LayoutSpec& other : others)
    if (has_domain(other, domain) && nodes_of(other) >= nodes_of(*planned)) return other;
  return planned;
}

Result<LayoutSpec> extended(LayoutSpec spec, Index count) {
  if (!spec.can_grow())
    return fault(
        Code::kInvalid,
        "it was not made to grow, as its blocks don't end where its first axis does. Copy "
        "it once into an array that is: one over a growing() domain, one with growing=True "
        "in Python, or one that `tarn import --append` began");
  if (count < 0 || count > kMaxExtent)
    return fault(Code::kInvalid, "{} is not a number of indices to add", count);
  spec.set_length(spec.length() + count);
  Status status = check({spec.rank, spec.distribution, spec.extents, spec.block});
  if (status.ok()) status = check_block_count(spec, spec.block, spec.grid);
  if (!status.ok()) return status;
  return spec;
}

}  // namespace tarn::layout
