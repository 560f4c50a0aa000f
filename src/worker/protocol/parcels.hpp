// How a launch's workers send each other records, writes and pieces.
#pragma once

#include <bit>
#include <map>

#include "net/frame.hpp"
#include "worker/exchange/router.hpp"
#include "worker/job.hpp"
#include "worker/protocol/launch_ref.hpp"
#include "worker/workspace/workspace.hpp"

namespace tarn::worker {

// Iterations in a block, or an ordered reduction's chunk.
struct PieceRef {
  std::uint64_t block_or_chunk = 0;
  Index begin = 0;
  Index count = 0;
  TARN_FIELDS(block_or_chunk, begin, count)
};

// For the worker where they start. See launch/resumption.hpp.
struct FinishedIterations {
  std::vector<PieceRef> pieces;
  // Each is a number: its block, and in the low `position_bits()` its position there. These are the
  // low halves, under the high ones.
  std::map<std::uint32_t, std::vector<std::uint32_t>> singles;
  TARN_FIELDS(pieces, singles)

  static int position_bits(const layout::Layout& loop) {
    return std::bit_width(static_cast<std::uint32_t>(loop.block_elements() - 1));
  }
};

// Goes ahead of the records of a range that a worker gives up. See launch/handing.hpp.
struct HandedRange {
  Slot slot = 0;
  std::vector<std::pair<BlockNumber, workspace::StoredVersion>> names;  // The giver's blocks.
  std::vector<BlockNumber> blocks;  // Of the loop, whose iterations go too.
  TARN_FIELDS(slot, names, blocks)
};

// The reply comes once all its parcels have been taken in.
struct SendBundle {
  static constexpr net::Method kMethod = net::kSendBundle;
  static constexpr net::Lane kLane = net::Lane::kBulk;
  LaunchRef launch;
  std::uint64_t id = 0;  // Random, so that a duplicate is known.
  exchange::Bundle bundle;
  TARN_FIELDS(launch, id, bundle)
  using Reply = Nothing;
};

}  // namespace tarn::worker
