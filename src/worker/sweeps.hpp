// One worker's part of a stencil's pass: it gathers the halos, and then hands tiles to the threads.
#pragma once

#include <absl/container/node_hash_map.h>

#include <atomic>
#include <vector>

#include "stencil/wave.hpp"
#include "worker/protocol.hpp"

namespace tarn::worker {

class Launch;

class Sweeps {
 public:
  Sweeps(Launch& launch, const Loop& loop);

  // On the loop's thread. It wakes the threads when all have come.
  void fetch_halos();
  bool has_halos() const { return halos_due_ == 0; }

  // Any thread may call these, once it has the halos. A tile is swept on a fiber.
  const stencil_form::Tile* next_tile();
  bool has_tiles() const { return next_tile_ < tiles_.size(); }
  enum class Result : std::uint8_t { kSwept, kBeyondRadius, kGivenUp };
  Result sweep(const stencil_form::Tile& tile);

  // Every block that the pass depends on.
  const blocks::BlockSets& read() const { return read_; }

 private:
  struct Halo {
    NodeId home{};
    layout::Region box;  // Within its block.
    Buffer values;
  };

  void find_halos(Slot slot, const layout::Region& needed);
  std::optional<stencil_form::Held> input(Slot slot, BlockNumber block);
  std::optional<stencil_form::Held> output(BlockNumber block, const layout::Region& tile);

  Launch& launch_;
  const stencil_form::Pass pass_;
  const Point4 extents_;
  std::vector<stencil_form::Tile> tiles_;
  std::atomic<std::size_t> next_tile_ = 0;
  absl::node_hash_map<workspace::BlockKey, Halo> halos_;
  std::atomic<std::size_t> halos_due_ = 0;
  blocks::BlockSets read_;
};

}  // namespace tarn::worker
