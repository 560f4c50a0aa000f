// Fetches, all at once, the parts of other homes' blocks that a loop read the last time it ran.
// A loop that is repeated, such as a stencil or a product with a sparse matrix, then waits once for
// its halo, and suspends no iteration for it.
#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <span>
#include <vector>

#include "worker/outcome.hpp"
#include "worker/protocol/launch_ref.hpp"

namespace tarn::worker {

class Launch;

// For one array in one launch. Any thread may call it.
class Prefetch {
 public:
  // What an address stands for. A block's row has that of its first element.
  enum class Unit : std::uint8_t { kElement, kRow };

  explicit Prefetch(LaunchRef launch) : launch_(launch) {}

  bool is_ready() const { return awaited_ == 0; }
  // Null if it has not been asked for. The values are there once it is ready. The search begins at
  // `hint`, and leaves it where it ended.
  const std::byte* find(std::uint64_t address, std::uint32_t& hint);

  void note_misses(std::span<const std::uint64_t> addresses);
  bool wants_misses() const { return pause_ == 0; }

 private:
  friend class Prefetches;

  class Requests;

  void learn_from(Prefetch& last);

  const LaunchRef launch_;
  Unit unit_ = Unit::kElement;
  std::size_t unit_bytes_ = 0;
  std::size_t most_ = 0;                  // Addresses.
  std::vector<std::uint64_t> addresses_;  // In order.
  MutableBuffer values_{0};
  std::vector<std::atomic<bool>> is_used_;
  std::atomic<std::size_t> awaited_ = 0;
  std::uint32_t pause_ = 0;  // Launches until it learns again, after a guess that was of no use.
  std::uint32_t next_pause_ = 1;

  std::mutex mutex_;
  std::vector<std::uint64_t> missed_;  // With repeats. More than `most_` are too many to learn.
};

// A worker's latest, for each kernel and array. Any thread may call it.
class Prefetches {
 public:
  // The launch's first call starts, in one message to each home, those whose turn has come: a loop
  // may read an array at every launch, or at every second one if two are swapped.
  void begin(Launch& launch, Traffic& traffic);
  // The launch's first call for any other starts that.
  std::shared_ptr<Prefetch> of(Launch& launch, const workspace::OpenArray& array,
                               Prefetch::Unit unit, Traffic& traffic);

 private:
  using Key = std::tuple<const detail::Kernel*, ArrayId, Prefetch::Unit>;
  struct Latest {
    std::shared_ptr<Prefetch> prefetch;
    Slot slot = 0;
    LaunchRef counted{};
    std::uint64_t age = 0;     // The kernel's launches since one has wanted it,
    std::uint64_t period = 0;  // and between the last two that did.
  };

  static void renew(Latest& latest, Prefetch::Unit unit, Prefetch::Requests& requests);
  void keep_within_room(const Launch& launch);

  std::mutex mutex_;
  std::map<Key, Latest> latest_;
};

}  // namespace tarn::worker
