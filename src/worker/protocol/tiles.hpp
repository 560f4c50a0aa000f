// How the workers that store a home's blocks take some of its part in a stencil's pass.
#pragma once

#include "worker/protocol/launch_ref.hpp"
#include "worker/stencil/plan.hpp"
#include "worker/workspace/workspace.hpp"

namespace tarn::worker {

// Asks a block's home whether the store has it as the launch sees it.
struct FindStored {
  static constexpr net::Method kMethod = 680;
  static constexpr net::Lane kLane = net::Lane::kControl;
  LaunchRef launch;
  detail::Slot slot = 0;
  BlockNumber block = 0;
  TARN_FIELDS(launch, slot, block)
  using Reply = std::optional<workspace::StoredVersion>;
};

// Gives tiles that cover whole blocks, or none. A repeat gets the same answer.
struct BorrowTiles {
  static constexpr net::Method kMethod = 681;
  static constexpr net::Lane kLane = net::Lane::kControl;
  LaunchRef launch;
  NodeId borrower{};
  std::uint32_t number = 0;  // Of the borrower's requests, which are made one at a time.
  Index started = 0;         // These two are as the borrower's Sweeps gives them.
  Index left = 0;
  TARN_FIELDS(launch, borrower, number, started, left)
  struct Reply {
    std::vector<stencil_form::Tile> tiles;
    // The home's blocks that they read. A slow one would take long to answer for each.
    std::vector<std::pair<workspace::BlockKey, FindStored::Reply>> inputs;
    TARN_FIELDS(tiles, inputs)
  };
};

// The home asks this of the borrower. It gives the durable blobs of those blocks; or none, and then
// the home sweeps them after all.
struct CollectTiles {
  static constexpr net::Method kMethod = 682;
  static constexpr net::Lane kLane = net::Lane::kControl;
  LaunchRef launch;
  std::uint32_t number = 0;
  TARN_FIELDS(launch, number)
  using Reply = std::map<workspace::BlockKey, workspace::StoredBlob>;
};

}  // namespace tarn::worker
