// The calls that were shipped to one thread with their arguments, by a worker or by the caller.
#pragma once

#include "worker/execute/incoming.hpp"

namespace tarn::worker {

class ThreadScheduler;

class ServedCalls {
 public:
  explicit ServedCalls(ThreadScheduler& thread) : thread_(thread) {}
  ServedCalls(const ServedCalls&) = delete;

  // From the scheduler.
  void add(std::shared_ptr<Incoming> batch);
  void begin_single_call();
  bool is_making_single_call() const { return making_single_call_; }
  bool start_some();
  void end(Incoming& batch, std::uint32_t position);

  // On a fiber.
  void run(Incoming& batch, std::uint32_t position);

 private:
  placement::Site& site_of(const Incoming& batch) const;

  ThreadScheduler& thread_;
  bool making_single_call_ = false;
  CallQueue unstarted_;
  absl::flat_hash_map<Incoming*, std::shared_ptr<Incoming>> batches_;
};

}  // namespace tarn::worker
