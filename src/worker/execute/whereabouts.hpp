// Shows the loop's thread which iteration a thread that runs bodies is in, and for how long.
#pragma once

#include <pthread.h>

#include <atomic>
#include <optional>

#include "base/scheduler.hpp"
#include "worker/job.hpp"

namespace tarn::worker {

class Launch;

// It must be made on the thread that it shows, and last as long as the process.
class Whereabouts {
 public:
  static constexpr Index kNoIteration = -1;
  static constexpr Index kAtOwnIndex =
      -2;  // The fiber runs iterations, and its context says which.

  // On that thread, as a fiber starts or resumes, and as it stops. `iteration` is one of those, or
  // the position of the one that the fiber works for.
  void enter(const Launch& launch, Index iteration) {
    iteration_.store(iteration, std::memory_order_relaxed);
    entries_.store(entries_.load(std::memory_order_relaxed) + 1, std::memory_order_relaxed);
    launch_.store(&launch, std::memory_order_relaxed);
  }
  void leave() { launch_.store(nullptr, std::memory_order_relaxed); }

  // The rest are for the loop's thread.
  struct Place {
    std::uint64_t entry = 0;
    Point4 index;
    Index iteration = kNoIteration;
    bool operator==(const Place&) const = default;
  };
  // Empty unless a fiber of this launch is running.
  std::optional<Place> look(const Launch& launch) const;
  // An iteration of this launch that has kept the thread for a while, over several such calls.
  std::optional<Overrun> find_overrun(const Launch& launch, Time now);
  std::int64_t cpu_ns() const;
  pthread_t thread() const { return thread_; }

 private:
  const pthread_t thread_ = pthread_self();
  const Point4& index_ = detail::context.index;
  std::atomic<const Launch*> launch_ = nullptr;
  std::atomic<std::uint64_t> entries_ = 0;
  std::atomic<Index> iteration_ = kNoIteration;

  std::optional<Place> seen_;
  Time seen_since_;
  std::optional<std::int64_t> cpu_ns_then_;
};

}  // namespace tarn::worker
