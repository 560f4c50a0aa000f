// Fetches, all at once, the elements of an array that a loop read one by one the last time it ran.
// A loop that is repeated, such as a stencil or a product with a sparse matrix, then waits once for
// its halo, and suspends no iteration for it.
#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <vector>

#include "worker/outcome.hpp"
#include "worker/protocol/launch_ref.hpp"

namespace tarn::worker {

class Launch;

// For one array in one launch. Any thread may call it.
class Prefetch {
 public:
  explicit Prefetch(LaunchRef launch) : launch_(launch) {}

  bool is_ready() const { return awaited_ == 0; }
  // Once it is ready. The search begins at `hint`, and leaves it where it ended.
  std::optional<Bits> find(std::uint64_t address, std::uint32_t& hint) const;

  // What threads have found here, and what they had to gather.
  void note_hits(std::size_t count) { hits_ += count; }
  void note_misses(std::span<const std::uint64_t> addresses);
  bool wants_misses() const { return pause_ == 0; }

 private:
  friend class Prefetches;

  void learn_from(Prefetch& last);
  // Returns how many elements it has asked for.
  static std::size_t start(const std::shared_ptr<Prefetch>& self, Launch& launch, Slot slot);

  const LaunchRef launch_;
  std::size_t most_ = 0;                  // Addresses.
  std::vector<std::uint64_t> addresses_;  // In order.
  std::vector<std::optional<Bits>> values_;
  std::atomic<std::size_t> awaited_ = 0;
  std::uint32_t pause_ = 0;  // Launches until it learns again, after a guess that was of no use.
  std::uint32_t next_pause_ = 1;

  std::atomic<std::size_t> hits_ = 0;
  std::mutex mutex_;
  std::vector<std::uint64_t> missed_;  // With repeats. More than `most_` are too many to learn.
};

// A worker's latest, for each kernel and array. Any thread may call it.
class Prefetches {
 public:
  // The launch's first call for an array starts the fetch, and adds its size to `moved`.
  std::shared_ptr<Prefetch> of(Launch& launch, const workspace::OpenArray& array, Moved& moved);

 private:
  std::mutex mutex_;
  std::map<std::pair<const detail::Kernel*, ArrayId>, std::shared_ptr<Prefetch>> latest_;
};

}  // namespace tarn::worker
