#include "store/blocks/coarse.hpp"

#include <algorithm>

namespace tarn::blocks {
namespace {

// No more than `kept` gaps are wider than this.
std::uint64_t widest_gap_to_fill(const BlockSets& sets, std::size_t kept) {
  std::vector<std::uint64_t> gaps;
  for (const auto& [array, blocks] : sets) {
    std::optional<std::uint64_t> last_end;
    for (const auto& [begin, end] : blocks.runs()) {
      if (last_end) gaps.push_back(begin - *last_end);
      last_end = end;
    }
  }
  if (gaps.size() <= kept) return 0;
  const auto widest = gaps.end() - static_cast<std::ptrdiff_t>(kept) - 1;
  std::ranges::nth_element(gaps, widest);
  return *widest;
}

}  // namespace

std::size_t runs_in(const BlockSets& sets) {
  std::size_t runs = 0;
  for (const auto& [array, blocks] : sets) runs += blocks.runs().size();
  return runs;
}

BlockSets coarsened(const BlockSets& sets, std::size_t gaps) {
  const std::uint64_t filled = widest_gap_to_fill(sets, gaps);
  BlockSets coarse;
  for (const auto& [array, blocks] : sets) {
    RangeSet& runs = coarse[array];
    std::uint64_t first = 0;
    std::uint64_t last_end = 0;
    for (const auto& [begin, end] : blocks.runs()) {
      if (last_end == 0 || begin - last_end > filled)
        runs.add(std::exchange(first, begin), last_end);
      last_end = end;
    }
    runs.add(first, last_end);
  }
  return coarse;
}

}  // namespace tarn::blocks
