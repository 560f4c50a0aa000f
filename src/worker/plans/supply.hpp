// How a worker comes by all that the planned pieces of a loop read, given where blocks have their
// homes. What it lacks comes in one message from each neighbour.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>

#include "worker/plans/piece_plan.hpp"
#include "worker/protocol/reads.hpp"

namespace tarn::worker {

class Launch;

using PieceKey = std::tuple<BlockNumber, Index, Index>;  // With the first position, and the count.
inline PieceKey key_of(const Piece& piece) {
  return {*piece.block, piece.iterations.begin, piece.iterations.count};
}
// Null for a piece that can have no plan.
using PiecePlans = std::map<PieceKey, std::shared_ptr<const PiecePlan>>;

// It never changes, so launches and their threads share it.
struct Supply {
  // Where a source is.
  struct Origin {
    enum class Kind : std::uint8_t { kHome, kCopy, kHalo };
    Kind kind = Kind::kHome;
    std::uint32_t number = 0;  // Of the copy or the halo,
    std::uint32_t offset = 0;  // and the bytes before it in a halo.
  };
  struct Supplied {
    std::shared_ptr<const PiecePlan> plan;  // If null, the piece runs without one.
    std::vector<Origin> origins;            // By source.
    bool is_all_here = true;
  };
  // What one neighbour has of one array.
  struct Halo {
    Slot slot = detail::kNoSlot;
    std::vector<FetchParts::BoxOfBlock> parts;
    std::size_t bytes = 0;
  };
  struct Neighbour {
    std::vector<std::uint32_t> halos;   // Their numbers,
    decltype(FetchParts::parts) parts;  // and how to ask for them.
  };

  Supply(const PiecePlans& plans, const Launch& launch);
  // Whether the launch has the same homes, and starts the same blocks here.
  bool suits(const Launch& launch) const;

  absl::flat_hash_map<PieceKey, Supplied> pieces;
  std::vector<Halo> halos;
  std::map<NodeId, Neighbour> neighbours;
  // Blocks of which most is read. A copy may serve later launches too.
  std::vector<workspace::BlockKey> copies;

  std::vector<BlockNumber> started;  // In order.
  absl::flat_hash_map<workspace::BlockKey, std::optional<NodeId>> homes;
  std::size_t bytes_fetched = 0;
};

}  // namespace tarn::worker
