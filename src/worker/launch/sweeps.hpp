// One worker's part of a stencil's pass: it hands tiles to the threads as their halos come.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <memory>
#include <mutex>
#include <set>
#include <thread>
#include <vector>

#include "worker/protocol/launches.hpp"
#include "worker/stencil/wave.hpp"

namespace tarn::worker {

class Launch;

class Sweeps {
 public:
  Sweeps(Launch& launch, const LaunchedLoop& loop);

  // On the loop's thread. Asks for the halos of the next tiles, as far as there is room, and wakes
  // the threads as they come.
  void fetch_halos();

  // Any thread may call these. The next tile is null until it has its halos, and is swept on a
  // fiber.
  const stencil_form::Tile* next_tile();
  bool has_tiles() const { return started_ < tiles_.size(); }
  enum class Result : std::uint8_t { kSwept, kBeyondRadius, kGivenUp };
  Result sweep(const stencil_form::Tile& tile, MathError& latest);

  // Every block that the pass depends on.
  const blocks::BlockSets& read() const { return read_; }

 private:
  // What a band of tiles needs of another home's block.
  struct BandHalo {
    NodeId home{};
    layout::Region box;  // Within its block.
    bool asked = false;
    bool came = false;
    Buffer values;
  };
  using Halos = absl::flat_hash_map<workspace::BlockKey, std::shared_ptr<BandHalo>>;

  template <class Visit>
  void for_each_input(const stencil_form::Tile& tile, Visit visit) const;
  Halos halos_of(const stencil_form::Tile& tile, Halos& of_band);
  std::size_t fetch(const workspace::BlockKey& key, const std::shared_ptr<BandHalo>& halo);
  void release_tiles();
  bool may_sweep();
  void ask_ahead(std::size_t tile) const;

  Launch& launch_;
  const stencil_form::Pass pass_;
  const Point4 extents_;
  std::vector<stencil_form::Tile> tiles_;
  std::vector<Halos> halos_;  // Of each tile, until it starts.
  blocks::BlockSets read_;

  std::size_t most_threads_ = 0;
  std::mutex mutex_;
  std::set<std::thread::id> threads_;  // That sweep. Under the mutex.

  // Counts of tiles, from the first: each is at most the one before.
  std::atomic<std::size_t> asked_ = 0;
  std::atomic<std::size_t> ready_ = 0;
  std::atomic<std::size_t> started_ = 0;
  std::vector<std::size_t> bytes_asked_{0};  // For the tiles before each.
};

}  // namespace tarn::worker
