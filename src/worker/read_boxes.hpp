// Answers the caller's own reads. They run no body, so they need no launch.
#pragma once

#include "base/range_set.hpp"
#include "worker/job.hpp"
#include "worker/protocol/launch_ref.hpp"
#include "worker/workspace/block_source.hpp"

namespace tarn::worker {

// Some of a block's elements.
struct BlockBox {
  BlockNumber block = 0;
  Point4 first{};
  Point4 count{};
  TARN_FIELDS(block, first, count)

  detail::Lattice lattice() const { return {first, count}; }
  static BlockBox whole(const workspace::OpenArray& array, BlockNumber block) {  // With padding.
    return {block, {}, array.spec.layout.block};
  }
};

// To the blocks' home.
struct ReadBoxes {
  static constexpr net::Method kMethod = 660;
  static constexpr net::Lane kLane = net::Lane::kBulk;
  LaunchRef after;  // Above the launches so far, which have all ended.
  // If there have been none, the workspace is not open, and this gives enough of its snapshot.
  std::optional<workspace::WorkspaceSpec> spec;
  Slot slot = 0;
  std::vector<BlockBox> boxes;
  TARN_FIELDS(after, spec, slot, boxes)
  using Reply = std::vector<Buffer>;  // Each box's elements, packed; or empty for zeros.
};

// Gives a sum of hashes of some of this home's blocks, as the next launch would see them. Their
// padding has no part in it.
struct DigestBlocks {
  static constexpr net::Method kMethod = 657;
  static constexpr net::Lane kLane = net::Lane::kControl;
  LaunchRef after;
  Slot slot = 0;
  RangeSet blocks;
  TARN_FIELDS(after, slot, blocks)
  using Reply = std::uint64_t;
};

// `source` may refer to the snapshot.
void read_boxes(Scheduler& loop, std::shared_ptr<const workspace::Snapshot> snapshot,
                std::unique_ptr<workspace::BlockSource> source, ReadBoxes request,
                Done<ReadBoxes::Reply> done);

}  // namespace tarn::worker
