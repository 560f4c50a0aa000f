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

  void learn_from(Prefetch& last);
  // Returns how many units it has asked for.
  static std::size_t start(const std::shared_ptr<Prefetch>& self, Launch& launch,
                           const workspace::OpenArray& array);
  static void ask(const std::shared_ptr<Prefetch>& self, Launch& launch, NodeId home,
                  const workspace::OpenArray& array, std::vector<std::uint32_t> positions);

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
  // The launch's first call for an array starts the fetch, and adds its size to `moved`.
  std::shared_ptr<Prefetch> of(Launch& launch, const workspace::OpenArray& array,
                               Prefetch::Unit unit, Moved& moved);

 private:
  std::mutex mutex_;
  std::map<std::tuple<const detail::Kernel*, ArrayId, Prefetch::Unit>, std::shared_ptr<Prefetch>>
      latest_;
};

}  // namespace tarn::worker
