// Chooses a domain's block shape and its grid of shares.
#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>
#include <bit>
#include <tuple>

#include "base/layout/layout.hpp"

namespace tarn::layout {
namespace {

constexpr Index kLargestDefaultBlock = Index{1} << 17;
constexpr Index kSmallestDefaultBlock = Index{1} << 12;
constexpr Index kBlocksPerShare = 4;          // At least, while blocks can still shrink.
constexpr Index kMaxExtent = Index{1} << 43;  // Times the largest block, this fits detail::Divisor.
constexpr Index kMaxBlocks = Index{1} << 31;

// The product, or 0 < limit < result if it would pass `limit`.
Index capped_product(const Point4& factors, Index limit) {
  if (std::count(factors.begin(), factors.end(), 0) > 0) return 0;
  Index product = 1;
  for (const Index factor : factors)
    if (__builtin_mul_overflow(product, factor, &product) || product > limit) return limit + 1;
  return product;
}

// Halves the longest side, from powers of two, so that blocks line up with users' own tiles.
Point4 default_block(const Point4& extents, Index target) {
  Point4 block{};
  for (int a = 0; a < kMaxRank; ++a)
    block[a] = static_cast<Index>(std::bit_ceil(static_cast<std::uint64_t>(extents[a])));
  const auto clipped = [&] {
    Point4 shape{};
    for (int a = 0; a < kMaxRank; ++a) shape[a] = std::clamp<Index>(extents[a], 1, block[a]);
    return shape;
  };
  while (capped_product(clipped(), target) > target)
    *std::max_element(block.begin(), block.end()) /= 2;
  return clipped();
}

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

Point4 divided_up(const Point4& counts, const Point4& parts) {
  Point4 result{};
  for (int a = 0; a < kMaxRank; ++a) result[a] = divide_up(counts[a], parts[a]);
  return result;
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
  if (domain.block != Point4{} &&
      (*std::min_element(domain.block.begin(), domain.block.end()) < 1 ||
       capped_product(domain.block, max_block) > max_block))
    return fault(Code::kInvalid,
                 "the block shape {} is not allowed: each extent must be at least 1, and their "
                 "product at most {}",
                 shape_text(domain.block, domain.rank), max_block);
  return {};
}

}  // namespace

Result<catalog::LayoutSpec> plan(const detail::AnyDomain& domain, std::uint32_t shares,
                                 std::uint32_t groups_per_share) {
  if (Status status = check(domain); !status.ok()) return status;
  catalog::LayoutSpec spec{.rank = static_cast<std::uint8_t>(domain.rank),
                           .distribution = domain.distribution,
                           .extents = domain.extents,
                           .block = domain.block,
                           .shares = shares,
                           .groups_per_share = groups_per_share};
  // Small arrays use few shares. Starting each shape elsewhere spreads them over the cluster.
  spec.first_share = XXH3_64bits(spec.extents.data(), sizeof spec.extents) % shares;

  const bool cyclic = domain.distribution == Distribution::cyclic;
  if (cyclic) spec.grid = best_grid(spec.extents, spec.extents, shares);
  const Point4 per_lane = divided_up(spec.extents, spec.grid);
  if (spec.block == Point4{}) {
    const Index fair = capped_product(spec.extents, kMaxBlocks * kLargestDefaultBlock) /
                       (shares * kBlocksPerShare);
    spec.block =
        default_block(per_lane, std::clamp(fair, kSmallestDefaultBlock, kLargestDefaultBlock));
  }
  const Point4 blocks = divided_up(per_lane, spec.block);
  if (capped_product(blocks, kMaxBlocks) * Lattice{.count = spec.grid}.size() > kMaxBlocks)
    return fault(Code::kInvalid,
                 "the domain {} would have over 2^31 blocks of {}. Choose larger blocks",
                 shape_text(spec.extents, spec.rank), shape_text(spec.block, spec.rank));
  if (!cyclic) spec.grid = best_grid(blocks, spec.extents, shares);
  return spec;
}

}  // namespace tarn::layout
