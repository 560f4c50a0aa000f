#include "simulator/dataset.hpp"
#include "store/catalog/tiers.hpp"

#include <algorithm>

namespace tarn::sim {

// It doesn't ask the layout, so that the two check each other.
GroupId Block::group_in(const catalog::ClusterMap& map, catalog::GroupRange tier) const {
  const catalog::GroupRange heirs = catalog::heirs_of(map, first_group, tier);
  return static_cast<GroupId>(heirs.first +
                              number % kBlocksPerGroup * heirs.count / kBlocksPerGroup);
}

catalog::ArrayInfo array_over(const catalog::ClusterMap& map, std::string name) {
  catalog::ArrayInfo array{.name = std::move(name), .type = kShape.type};
  catalog::LayoutSpec& layout = array.layout;
  layout.groups_per_share = map.groups_per_share;
  layout.shares = catalog::first_tier(map).count / map.groups_per_share;
  layout.extents[3] = catalog::first_tier(map).count * kBlocksPerGroup * kBlockElements;
  layout.block[3] = kBlockElements;
  layout.grid[3] = layout.shares;
  return array;
}

Block block_of(const catalog::ArrayInfo& array, GroupId group, BlockNumber which) {
  return {array.id, BlockNumber{number(group)} * kBlocksPerGroup + which, group};
}

store::Scope scope_of(const std::vector<Block>& blocks, const catalog::ClusterMap& map,
                      catalog::GroupRange tier) {
  store::Scope scope;
  for (const Block& block : blocks) scope[block.array].push_back(block.group_in(map, tier));
  for (auto& [array, groups] : scope) std::ranges::sort(groups);
  return scope;
}

blocks::HandleLengths lengths_of(const std::vector<Block>& blocks) {
  blocks::HandleLengths lengths;
  for (const Block& block : blocks) lengths[block.array] = kBlockElements;
  return lengths;
}

void append_reads(std::vector<history::Access>& accesses, const Block& block,
                  const BlockValues& values) {
  for (std::uint32_t offset = 0; offset < kBlockElements; ++offset) {
    accesses.push_back(history::read(block.cell(offset), values[offset]));
  }
}

Buffer encode(const BlockValues& values) {
  return codec::encode(kShape, std::as_bytes(std::span(values)));
}

Result<BlockValues> decode(const blocks::BlockContents& contents) {
  BlockValues values{};
  if (!contents.encoded.empty()) {
    const Status status =
        codec::decode(kShape, contents.encoded.bytes(), std::as_writable_bytes(std::span(values)));
    if (!status.ok()) return status;
  }
  for (std::size_t i = 0; i < contents.patch.offsets.size(); ++i) {
    values.at(contents.patch.offsets[i]) = contents.patch.values.at(i);
  }
  return values;
}

}  // namespace tarn::sim
