// The arrays that simulated callers share, and the history's cell for each thing that they touch.
#pragma once

#include <array>
#include <compare>
#include <cstdint>
#include <vector>

#include "history/history.hpp"
#include "store/blocks/records.hpp"
#include "store/catalog/numbering.hpp"
#include "store/catalog/records.hpp"
#include "store/client/client.hpp"

namespace tarn::sim {

inline constexpr std::uint32_t kBlockElements = 4;
inline constexpr codec::BlockShape kShape{ElementType::int64, {1, 1, 1, kBlockElements}};

using BlockValues = std::array<history::Value, kBlockElements>;

struct Block {
  ArrayId array{};
  BlockNumber number = 0;
  GroupId first_group{};

  auto operator<=>(const Block&) const = default;
  // The group that has it, in that tier or the last.
  GroupId group_in(const catalog::ClusterMap& map, catalog::GroupRange tier) const;
  GroupId group_in(const catalog::ClusterMap& map) const { return group_in(map, map.last_tier()); }

  // In decimal, it reads as the array, the block and the offset.
  history::Cell cell(std::uint32_t offset) const {
    return tarn::number(array) % catalog::ArrayRuns::kCounted * 1000 + number * 10 + offset;
  }
};

// A call's name is a cell that is 0, and then applied or ruled out for good.
inline history::Cell call_name_cell(std::uint64_t name) { return 10'000'000 + name; }
inline constexpr history::Value kNameApplied = 1;
inline constexpr history::Value kNameRuledOut = 2;

// An array's name is a cell that holds the token of the array that has it, or 0.
inline constexpr std::uint32_t kScratchNames = 2;
inline history::Cell array_name_cell(std::uint32_t name) { return 1 + name; }

inline constexpr std::uint32_t kBlocksPerGroup = 2;

inline constexpr std::array kArrayNames{"shared/first", "shared/second"};

// An array with blocks in each of the founders' groups, and one of those.
catalog::ArrayInfo array_over(const catalog::ClusterMap& map, std::string name);
Block block_of(const catalog::ArrayInfo& array, GroupId group, BlockNumber which = 0);

store::Scope scope_of(const std::vector<Block>& blocks, const catalog::ClusterMap& map,
                      catalog::GroupRange tier);
// Any whole number of blocks passes, and makes the nodes ask the catalog.
blocks::HandleLengths lengths_of(const std::vector<Block>& blocks);

void append_reads(std::vector<history::Access>& accesses, const Block& block,
                  const BlockValues& values);

Buffer encode(const BlockValues& values);
Result<BlockValues> decode(const blocks::BlockContents& contents);

}  // namespace tarn::sim
