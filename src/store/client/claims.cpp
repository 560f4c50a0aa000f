#include "store/client/claims.hpp"

#include <algorithm>

#include "store/blocks/coarse.hpp"
#include "store/catalog/tiers.hpp"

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

}  // namespace

blocks::Claim claim_in(const Unchanged& claim, GroupId group) {
  const auto since = claim.since.find(group);
  if (since == claim.since.end()) return {.own = claim.own};
  return {since->second, claim.blocks, claim.own};
}

Unchanged inherited(Unchanged claim, const catalog::ClusterMap& map) {
  while (!claim.since.empty() && catalog::is_retired(map, claim.since.begin()->first)) {
    const auto retired = claim.since.extract(claim.since.begin());
    const catalog::GroupRange heirs = catalog::heirs_of(map, retired.key());
    for (std::uint32_t heir = heirs.first; heir < heirs.end(); ++heir)
      claim.since[GroupId{heir}] = retired.mapped();
  }
  return claim;
}

bool is_too_large(const Unchanged& claim) {
  return blocks::runs_in(claim.blocks) > most_runs_in(claim);
}

Unchanged coarsened(const Unchanged& claim) {
  if (!is_too_large(claim)) return claim;
  return {.since = claim.since,
          .blocks = blocks::coarsened(claim.blocks, most_runs_in(claim)),
          .own = claim.own};
}

std::pair<Unchanged, Unchanged> halves_of(const Unchanged& claim) {
  const Unchanged none{.since = claim.since, .own = claim.own};
  std::pair halves{none, none};
  const std::size_t half = blocks::runs_in(claim.blocks) / 2;
  std::size_t count = 0;
  for (const auto& [array, blocks] : claim.blocks)
    for (const auto& [begin, end] : blocks.runs())
      (count++ < half ? halves.first : halves.second).blocks[array].add(begin, end);
  return halves;
}

}  // namespace tarn::store
