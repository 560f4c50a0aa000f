// How far a launch has got on one worker: what its threads have reported, whether they rest, and
// whether it has failed or been given up.
#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <limits>
#include <mutex>

#include "worker/launch/context.hpp"

namespace tarn::worker {

// Any thread may call it.
class LaunchState : public LaunchContext {
 public:
  using LaunchContext::LaunchContext;
  virtual ~LaunchState() = default;

  // Iterations above this need not run.
  Index lowest_failure() const { return lowest_failure_.load(std::memory_order_relaxed); }
  bool has_failed() const { return lowest_failure() != std::numeric_limits<Index>::max(); }
  void note_failure(Index iteration);

  // An outcome that is not ok gives the launch up at once.
  void report(Outcome outcome);
  // Any iteration or call may now find this copy at hand.
  void note_copy(const workspace::BlockKey& key, std::size_t bytes);
  // The *mark* moves on whenever the threads are given more to do. Each rests when it has nothing,
  // naming the mark that it saw before it looked.
  void add_work();
  std::uint64_t work_mark() const { return mark_; }
  bool has_added_work() const { return mark_ > 0; }
  void rest(std::uint64_t mark, Outcome outcome);

  void give_up(Status status, std::optional<NodeId> suspect = {}) {
    report({.status = std::move(status), .suspect = suspect});
  }
  template <class T>
  Result<T> or_give_up(Result<T> result) {
    if (!result.ok()) give_up(result.status());
    return result;
  }
  // For one that the workspace's next launch replaces. Whoever starts that wakes the threads.
  void supersede(Status status);
  bool is_over() const { return over_.load(std::memory_order_relaxed); }
  Outcome why_over();

  // Gives the launch up, unless it is serial already. The caller then replaces the workers, prints
  // "LOOP runs serially, on one thread: WHY", and runs it so. Not for a signal handler.
  void ask_for_serial(std::string why) {
    if (!is_serial()) give_up({Code::kNeedsSerial, std::move(why)});
  }
  // Likewise, but no worker can run it even serially. The iteration is the subject of the fault.
  void ask_for_caller(std::string why, std::string iteration = "") {
    report({.status = message().job.is_rehearsal
                          ? Status{Code::kInitialises, std::move(why), Reason::kCannotRehearse}
                          : Status{.code = Code::kNeedsSerial,
                                   .message = std::move(why),
                                   .subject = std::move(iteration)},
            .needs_new_workers = true});
  }
  // An iteration has failed in a way that leaves it to a rehearsal to find the lowest that does.
  void ask_for_rehearsal() { report({.status = {Code::kInitialises}, .needs_new_workers = true}); }

  // Calls `use` with all that has been reported, while nothing more can be.
  void with_outcome(absl::FunctionRef<void(Outcome&)> use);

 protected:
  bool do_all_rest();

 private:
  // Both come with the mutex held, and so must only post.
  virtual void on_rest() = 0;
  virtual void on_end() = 0;

  Index first_known_failure() const;
  void end(Outcome outcome);  // Needs the mutex.

  std::atomic<Index> lowest_failure_ = first_known_failure();
  std::atomic<std::uint64_t> mark_ = 0;
  std::atomic<bool> over_ = false;

  std::mutex mutex_;
  Outcome outcome_;
  std::uint64_t rested_mark_ = 0;  // The latest that any thread has rested in,
  std::uint32_t resting_ = 0;      // and how many have.
};

}  // namespace tarn::worker
