// One thread that runs bodies. It takes turns among launches, so that none waits for another to
// end, unless there are more loops than memory allows. Then the oldest go first, as on every other
// worker, and the rest only serve calls and finish the iterations that they have started. So do all
// while the worker's pace holds it.
#pragma once

#include <absl/container/node_hash_map.h>

#include <atomic>
#include <condition_variable>
#include <memory>
#include <mutex>
#include <random>
#include <thread>
#include <vector>

#include "placement/model.hpp"
#include "worker/execute/fiber.hpp"
#include "worker/execute/whereabouts.hpp"
#include "worker/launch/launch.hpp"

namespace tarn::worker {

class ThreadScheduler;

// It lasts as long as the process.
class Executor {
 public:
  Executor(IdlePoll& idle_poll, Sampler& sampler);

  // Any thread may call these. `task` is given this thread's part of the launch, unless that is
  // over.
  void start(std::shared_ptr<Launch> launch, bool first);
  void post(std::shared_ptr<Launch> launch, std::function<void(ThreadScheduler&)> task);
  void wake();
  // If not, it will run no body of a launch that is over now.
  bool is_working() const { return is_working_; }
  bool is_working_in(std::uint64_t workspace) const {
    return is_working_ && workspace_.load(std::memory_order_relaxed) == workspace;
  }

  // On the loop's thread.
  std::optional<Overrun> find_overrun(const Launch& launch);
  bool runs(const Launch& launch) const { return is_working_ && whereabouts_->look(launch); }

  // For its own thread.
  Whereabouts& whereabouts() { return *whereabouts_; }
  Fibers& fibers() const { return *fibers_; }
  detail::staged::Batch& plan_batch() const { return *plan_batch_; }  // For one fiber at a time.
  placement::Links& links() { return links_; }
  std::uint64_t random() { return random_(); }
  placement::Site& site(const detail::Kernel& kernel, std::size_t call_bytes) {
    return sites_[{&kernel, placement::size_class(call_bytes)}];
  }

 private:
  void enqueue(Task task);
  [[noreturn]] void work();
  void run_tasks(bool wait, std::optional<Duration> at_most);

  IdlePoll& idle_poll_;
  std::mutex mutex_;
  std::condition_variable posted_;
  std::vector<Task> tasks_;
  std::atomic<bool> has_tasks_ = false;
  std::atomic<bool> is_working_ = false;
  std::atomic<std::uint64_t> workspace_ = 0;  // Of the launch that it turned to last.

  Fibers* fibers_ = nullptr;
  std::optional<Whereabouts> whereabouts_;
  placement::Links links_;
  std::unique_ptr<detail::staged::Batch> plan_batch_;
  std::mt19937_64 random_{std::random_device{}()};
  absl::node_hash_map<std::pair<const detail::Kernel*, int>, placement::Site> sites_;
  std::vector<std::shared_ptr<ThreadScheduler>> launches_;  // Oldest workspace first.
};

}  // namespace tarn::worker
