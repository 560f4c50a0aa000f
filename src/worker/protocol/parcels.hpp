// How a launch's workers send each other records, writes and pieces.
#pragma once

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
  std::vector<std::uint64_t> singles;  // A block, and in the low half a position in it.
  TARN_FIELDS(pieces, singles)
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
