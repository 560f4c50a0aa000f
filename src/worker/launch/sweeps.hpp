// One worker's part of a stencil's pass: it hands tiles to the threads as their halos come.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <deque>
#include <memory>
#include <mutex>
#include <set>
#include <thread>
#include <vector>

#include "worker/protocol/launches.hpp"
#include "worker/stencil/wave.hpp"

namespace tarn::worker {

class BorrowedRun;
class Halos;
class Launch;
class TileLoans;
struct Halo;

class Sweeps {
 public:
  Sweeps(Launch& launch, const LaunchedLoop& loop);
  ~Sweeps();

  // On the loop's thread. Asks for the halos of the next tiles, as far as there is room, and wakes
  // the threads as they come.
  void fetch_halos();
  TileLoans* loans() const { return loans_.get(); }  // Null if it neither lends nor borrows.
  Halos& halos() const { return *halos_; }
  std::set<workspace::BlockKey> inputs_of(std::span<const stencil_form::Tile> tiles) const;
  // Gives it more tiles, which are its own unless they are `borrowed`.
  void add(std::span<const stencil_form::Tile> tiles, const std::shared_ptr<BorrowedRun>& borrowed);
  // Takes away some of the tiles that it began with, unless one has been started. That opens a
  // loan.
  bool withdraw(std::size_t first, std::size_t count);
  // While a loan or a search for one is open, more tiles may come, and so no thread rests.
  void open_one() { ++open_; }
  void close_one();

  // Any thread may call these. The next tile is null until one has its halos, and is swept on a
  // fiber.
  const stencil_form::Tile* next_tile();
  bool has_tiles() const { return open_ > 0; }
  bool has_ready_tile();
  enum class Result : std::uint8_t { kSwept, kBeyondRadius, kGivenUp };
  Result sweep(const stencil_form::Tile& tile, MathError& latest);
  // The elements of the tiles that its threads have taken, and of those that they have yet to.
  Index started() const { return started_; }
  Index left() const { return left_; }
  Index take_count_swept() { return swept_.exchange(0); }  // Of its own tiles, since the last time.

  const stencil_form::Pass& pass() const { return pass_; }
  // Every block that the pass depends on.
  const blocks::BlockSets& read() const { return read_; }

 private:
  // The tiles of a band share them, and on disk so may those of the next.
  using HalosByBlock = absl::flat_hash_map<workspace::BlockKey, std::shared_ptr<Halo>>;
  struct Job : stencil_form::Tile {
    std::size_t band = 0;
    std::shared_ptr<BorrowedRun> borrowed;
    HalosByBlock halos;           // Until it is taken.
    std::size_t bytes_asked = 0;  // Of those that it was the first to need.
    bool is_taken = false;
    bool is_read_ahead = false;

    bool is_ready() const;
  };
  // Halos are asked for in order, while few enough bytes of them wait to be used.
  struct Window {
    std::deque<Job*> unasked;
    std::size_t bytes = 0;
  };

  template <class Visit>
  void for_each_input(const stencil_form::Tile& tile, Visit visit) const;
  void ask_ahead(std::span<const Job* const> jobs) const;
  Result sweep_held(Job& job, MathError& latest);
  void note_inputs_used(const Job& job);
  // These need the mutex.
  std::deque<Job*>::iterator first_ready();
  Window& window_of(const Job& job) { return job.borrowed ? borrowed_ : own_; }
  void take(Job& job);
  std::vector<const Job*> next_to_read();

  Launch& launch_;
  const stencil_form::Pass pass_;
  const Point4 extents_;
  std::unique_ptr<Halos> halos_;
  std::unique_ptr<TileLoans> loans_;
  std::deque<Job> jobs_;
  std::size_t bands_ = 0;
  blocks::BlockSets read_;
  std::size_t most_threads_ = 0;
  bool is_on_disk_ = false;
  std::atomic<std::size_t> open_ = 0;  // Tiles that wait, loans and searches.
  std::atomic<Index> started_ = 0;
  std::atomic<Index> left_ = 0;
  std::atomic<Index> swept_ = 0;

  std::mutex mutex_;
  std::set<std::thread::id> threads_;  // That sweep.
  Window own_;
  Window borrowed_;
  std::deque<Job*> asked_;  // For their halos.
  // Beyond memory: how many tiles have yet to read each of this home's blocks.
  absl::flat_hash_map<workspace::BlockKey, std::uint32_t> readers_;
};

}  // namespace tarn::worker
