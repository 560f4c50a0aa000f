#include "worker/plans/supply.hpp"

#include "base/thresholds.hpp"
#include "worker/launch/launch.hpp"

namespace tarn::worker {
namespace {

using PartKey = std::tuple<workspace::BlockKey, Point4, Point4>;

std::size_t most_bytes_fetched(const Launch& launch) {
  return std::min<std::size_t>(launch.all_working_bytes() / 2, threshold(Threshold::kHaloBytes));
}

std::vector<BlockNumber> blocks_started_here(const Launch& launch) {
  const layout::Layout& layout = launch.pieces()->layout();
  std::vector<BlockNumber> blocks;
  for (const detail::Stretch& stretch : launch.starts().blocks_on(launch.host().self.node, layout))
    for (Index k = 0; k < stretch.count; ++k) blocks.push_back(layout.block_at(stretch.at(k)));
  std::ranges::sort(blocks);
  return blocks;
}

// Gives each part of another home's block its origin, once for all the pieces that read it.
class Supplier {
 public:
  Supplier(Supply& supply, const Launch& launch) : supply_(supply), launch_(launch) {}

  // False if a block is not in the snapshot, a write would not be at home, or too much is wanted.
  bool want(BlockNumber own_block, const PiecePlan& plan) {
    for (const PiecePlan::Target& target : plan.targets)
      if (home_of({target.slot, own_block}) != self()) return false;
    std::size_t bytes = 0;
    for (const PiecePlan::Source& part : plan.sources) {
      const std::optional<NodeId> home = home_of(part.key);
      if (!home) return false;
      if (home != self() && !origins_.contains(key_of(part))) bytes += bytes_in(part);
    }
    // A copy is at most twice its parts.
    if (supply_.bytes_fetched + 2 * bytes > most_bytes_fetched(launch_)) return false;
    supply_.bytes_fetched += 2 * bytes;
    for (const PiecePlan::Source& part : plan.sources)
      if (home_of(part.key) != self() && origins_.try_emplace(key_of(part)).second)
        blocks_[part.key].wanted += bytes_in(part);
    return true;
  }

  // Once all is wanted.
  Supply::Origin origin_of(const PiecePlan::Source& part) {
    using enum Supply::Origin::Kind;
    const auto found = origins_.find(key_of(part));
    if (found == origins_.end()) return {};
    if (found->second.kind != kHome) return found->second;
    WantedBlock& block = blocks_[part.key];
    if (2 * block.wanted < launch_.array(part.key.first).shape.bytes())
      return found->second = add_to_halo(part);
    if (!block.copy) {
      block.copy = supply_.copies.size();
      supply_.copies.push_back(part.key);
    }
    return {kCopy, *block.copy};
  }

 private:
  struct WantedBlock {
    std::size_t wanted = 0;
    std::optional<std::uint32_t> copy;
  };

  static PartKey key_of(const PiecePlan::Source& part) {
    return {part.key, part.first, part.count};
  }
  NodeId self() const { return launch_.host().self.node; }
  std::size_t bytes_in(const PiecePlan::Source& part) const {
    return part.size() * launch_.array(part.key.first).element_size;
  }
  std::optional<NodeId> home_of(const workspace::BlockKey& key) {
    return supply_.homes.try_emplace(key, launch_.workspace().home_of(key)).first->second;
  }

  Supply::Origin add_to_halo(const PiecePlan::Source& part) {
    std::vector<std::uint32_t>& numbers = supply_.neighbours[*home_of(part.key)].halos;
    auto number = std::ranges::find(numbers, part.key.first,
                                    [&](std::uint32_t known) { return supply_.halos[known].slot; });
    if (number == numbers.end()) {
      number = numbers.insert(number, supply_.halos.size());
      supply_.halos.push_back({part.key.first});
    }
    Supply::Halo& halo = supply_.halos[*number];
    FetchParts::BoxOfBlock& wanted = halo.parts.emplace_back();
    wanted.block = part.key.second;
    std::ranges::copy(part.first, wanted.first.begin());
    std::ranges::copy(part.count, wanted.count.begin());
    return {Supply::Origin::Kind::kHalo, *number,
            static_cast<std::uint32_t>(std::exchange(halo.bytes, halo.bytes + bytes_in(part)))};
  }

  Supply& supply_;
  const Launch& launch_;
  absl::flat_hash_map<PartKey, Supply::Origin> origins_;
  absl::flat_hash_map<workspace::BlockKey, WantedBlock> blocks_;
};

}  // namespace

Supply::Supply(const PiecePlans& plans, const Launch& launch)
    : started(blocks_started_here(launch)) {
  Supplier supplier(*this, launch);
  for (const auto& [key, plan] : plans) {
    const BlockNumber block = std::get<0>(key);
    const bool is_used =
        plan && std::ranges::binary_search(started, block) && supplier.want(block, *plan);
    pieces[key].plan = is_used ? plan : nullptr;
  }
  for (const auto& [key, plan] : plans) {
    Supplied& piece = pieces[key];
    if (!piece.plan) continue;
    for (const PiecePlan::Source& part : plan->sources)
      piece.is_all_here &=
          piece.origins.emplace_back(supplier.origin_of(part)).kind == Origin::Kind::kHome;
  }
  for (auto& [node, neighbour] : neighbours) {
    for (const std::uint32_t number : neighbour.halos)
      neighbour.parts.emplace_back(halos[number].slot,
                                   Buffer::copy_of(std::as_bytes(std::span(halos[number].parts))));
  }
}

bool Supply::suits(const Launch& launch) const {
  return bytes_fetched <= most_bytes_fetched(launch) && started == blocks_started_here(launch) &&
         std::ranges::all_of(homes, [&](const auto& home) {
           return home.second == launch.workspace().home_of(home.first);
         });
}

}  // namespace tarn::worker
