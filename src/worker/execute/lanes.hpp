// Gathers one thread's calls of tarn::lanes, and runs each function on many at once.
#pragma once

#include <list>
#include <vector>

#include "base/buffer.hpp"
#include "tarn/lanes.hpp"
#include "worker/execute/fiber.hpp"
#include "worker/execute/lone_lane.hpp"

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

  // For a batch's own fiber. If that fails, each call is made by its own, which then fails too.
  void compute_batch();
  Index highest_iteration() const { return computing_->highest_iteration; }
  void give_up() { has_given_up_ = true; }

 private:
  struct LaneBatch {
    const detail::LaneKernel* kernel = nullptr;
    std::vector<std::byte> arguments;
    Parked fibers;
    float ns_per_call = 0;
    Index highest_iteration = 0;
  };

  void run(LaneBatch& batch);
  const std::byte* call_alone(const detail::LaneKernel& kernel, const std::byte* arguments);

  ThreadScheduler& thread_;
  std::list<LaneBatch> batches_;
  LaneBatch* joining_ = nullptr;
  LaneBatch* full_ = nullptr;
  LaneBatch* computing_ = nullptr;
  std::byte* results_ = nullptr;
  bool has_given_up_ = false;
  LoneLane lone_;
};

}  // namespace tarn::worker
