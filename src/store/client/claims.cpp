#include "store/client/claims.hpp"

#include <algorithm>

namespace tarn::store {
namespace {

// A run of blocks takes 16 bytes, and each group gets them all.
constexpr std::size_t kRunsForAllGroups = std::size_t{1} << 22;
constexpr std::size_t kFewestRuns = std::size_t{1} << 12;
constexpr std::size_t kMostRuns = std::size_t{1} << 16;

std::size_t most_runs_in(const Unchanged& claim) {
  return std::clamp(kRunsForAllGroups / std::max<std::size_t>(claim.since.size(), 1), kFewestRuns,
                    kMostRuns);
}

std::size_t runs_in(const Unchanged& claim) {
  std::size_t runs = 0;
  for (const auto& [array, blocks] : claim.blocks) runs += blocks.runs().size();
  return runs;
}

// Few enough gaps are wider than this.
std::uint64_t widest_gap_to_fill(const Unchanged& claim) {
  std::vector<std::uint64_t> gaps;
  for (const auto& [array, blocks] : claim.blocks) {
    std::optional<std::uint64_t> last_end;
    for (const auto& [begin, end] : blocks.runs()) {
      if (last_end) gaps.push_back(begin - *last_end);
      last_end = end;
    }
  }
  const std::size_t kept = most_runs_in(claim);
  if (gaps.size() <= kept) return 0;
  const auto widest = gaps.end() - static_cast<std::ptrdiff_t>(kept) - 1;
  std::ranges::nth_element(gaps, widest);
  return *widest;
}

}  // namespace

blocks::Claim claim_in(const Unchanged& claim, GroupId group) {
  const auto since = claim.since.find(group);
  if (since == claim.since.end()) return {.own = claim.own};
  return {since->second, claim.blocks, claim.own};
}

bool is_too_large(const Unchanged& claim) { return runs_in(claim) > most_runs_in(claim); }

Unchanged coarsened(const Unchanged& claim) {
  if (!is_too_large(claim)) return claim;
  const std::uint64_t filled = widest_gap_to_fill(claim);
  Unchanged coarse{.since = claim.since, .own = claim.own};
  for (const auto& [array, blocks] : claim.blocks) {
    RangeSet& runs = coarse.blocks[array];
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

std::pair<Unchanged, Unchanged> halves_of(const Unchanged& claim) {
  const Unchanged none{.since = claim.since, .own = claim.own};
  std::pair halves{none, none};
  const std::size_t half = runs_in(claim) / 2;
  std::size_t count = 0;
  for (const auto& [array, blocks] : claim.blocks)
    for (const auto& [begin, end] : blocks.runs())
      (count++ < half ? halves.first : halves.second).blocks[array].add(begin, end);
  return halves;
}

}  // namespace tarn::store
