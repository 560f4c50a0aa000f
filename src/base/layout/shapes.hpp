// Arithmetic on the shapes of domains and blocks, for planning.
#pragma once

#include <algorithm>
#include <bit>

#include "base/layout/layout.hpp"

namespace tarn::layout {

// In elements.
inline constexpr Index kLargestDefaultBlock = Index{1} << 17;
inline constexpr Index kSmallestDefaultBlock = Index{1} << 12;

// The product, or 0 < limit < result if it would pass `limit`.
inline Index capped_product(const Point4& factors, Index limit) {
  if (std::count(factors.begin(), factors.end(), 0) > 0) return 0;
  Index product = 1;
  for (const Index factor : factors)
    if (__builtin_mul_overflow(product, factor, &product) || product > limit) return limit + 1;
  return product;
}

inline Index product(const Point4& factors) { return Lattice{.count = factors}.size(); }

inline Point4 divided_up(const Point4& counts, const Point4& parts) {
  Point4 result{};
  for (int a = 0; a < kMaxRank; ++a) result[a] = divide_up(counts[a], parts[a]);
  return result;
}

// A shape of at most `target` elements. Halves the longest side, from powers of two, so that blocks
// line up with users' own tiles.
inline Point4 near_cube(const Point4& extents, Index target) {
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

// The elements that a default block aims for.
inline Index block_target(const catalog::LayoutSpec& spec) {
  constexpr Index kBlocksPerShare = 4;  // At least, while blocks can still shrink.
  return std::clamp(product(spec.extents) / (spec.shares * kBlocksPerShare), kSmallestDefaultBlock,
                    kLargestDefaultBlock);
}

inline Point4 usual_block(const catalog::LayoutSpec& spec) {
  return near_cube(spec.extents, block_target(spec));
}

}  // namespace tarn::layout
