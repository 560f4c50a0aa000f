// Gathers one thread's calls of tarn::lanes, and runs each function on many at once.
#pragma once

#include <list>
#include <vector>

#include "base/buffer.hpp"
#include "tarn/lanes.hpp"
#include "worker/execute/fiber.hpp"

namespace tarn::worker {

class ThreadScheduler;

class Lanes {
 public:
  explicit Lanes(ThreadScheduler& thread) : thread_(thread) {}

  // From a fiber, as detail::lane_space() and detail::run_in_lane().
  std::byte* space(const detail::LaneKernel& kernel);
  const std::byte* join();

  // From the scheduler.
  void run_full() {
    if (full_ != nullptr) run(*std::exchange(full_, nullptr));
  }
  bool run_all();

 private:
  struct Batch {
    const detail::LaneKernel* kernel = nullptr;
    std::vector<std::byte> arguments;
    Parked fibers;
    float ns_per_call = 0;
  };

  void run(Batch& batch);
  Buffer compute(Batch& batch, std::size_t first, std::size_t count);

  ThreadScheduler& thread_;
  std::list<Batch> batches_;
  Batch* joining_ = nullptr;
  Batch* full_ = nullptr;
  Buffer result_in_place_;
};

}  // namespace tarn::worker
