// Makes every try of a chain's operations and saves, and carries out what recovery::Machine decides
// after one that fails.
//
// It rides out faults and conflicts in one way: it makes a new workspace, on a new snapshot if need
// be, checks that what the unsaved steps have read is unchanged, and replays their logs. A replay
// must show what their functions have already seen.
#pragma once

#include <absl/functional/function_ref.h>

#include <condition_variable>
#include <memory>
#include <mutex>

#include "caller/loops/footing.hpp"
#include "caller/loops/unsaved_steps.hpp"
#include "caller/loops/worker_group.hpp"

namespace tarn::loops {

// Its lock guards the footing and the steps too, and every member needs it.
class Runner {
 public:
  using Lock = std::unique_lock<std::mutex>;
  // Both are called without the lock. The second changes what the first does, or returns false if
  // it can't, and then its outcome is the result.
  using Attempt = absl::FunctionRef<worker::Outcome(WorkerGroup&)>;
  using Revise = std::function<bool(recovery::Next, worker::Outcome&)>;

  Runner(Program& program, Footing& footing, UnsavedSteps& steps)
      : program_(program), footing_(footing), steps_(steps) {}

  // Waits while another thread is recovering, which may take as long as an outage and a replay.
  Lock lock();
  // Doesn't, so that an error is never held up. It allows only dropping the newest step's work.
  Lock lock_to_drop() { return Lock(mutex_); }
  void wait(Lock& lock, absl::FunctionRef<bool()> until);
  void wake_waiters() { changed_.notify_all(); }

  // Tries until the outcome is good, or one that no further try could change.
  worker::Outcome run(Lock& lock, Step& step, Attempt attempt, const Revise& revise = {});
  // For a loop that is new, or has been revised. It needs no lock.
  void make_resumable(Operation& operation);
  // Dooms the steps whose reads no longer hold.
  Status renew_basis(Lock& lock);
  // Neither it nor a later step will be saved.
  void doom_from(const Step& first, const Status& cause);

  // Null when the next try must replay the steps.
  const std::shared_ptr<WorkerGroup>& workspace() const { return workspace_; }
  void drop_workspace() { workspace_ = nullptr; }
  void note_saved_step() {
    lessons_.forbearance = {};
    lost_.reset();
  }
  // Whether snapshots should outlast the program's being suspended.
  void set_lasting(bool lasting) { is_lasting_ = lasting; }

 private:
  using Resumables = std::vector<std::shared_ptr<Resumable>>;

  // Runs something that waits for the cluster. Only lock_to_drop() can be had meanwhile.
  template <class Work>
  auto recovering(Lock& lock, Work work);
  worker::Outcome try_once(Lock& lock, Attempt attempt, Turns::Lease turn,
                           recovery::Setback& times);
  recovery::Action decide(Lock& lock, recovery::Machine& machine, const Step& step,
                          const worker::Outcome& outcome, recovery::Setback setback);
  Status take_locks(Lock& lock, Step& step, recovery::Next next);
  void note_failure(Step& step, const worker::Outcome& outcome);
  // If it ends well with no workspace, it must start again. Takes `turn` if it is to be `alone`.
  worker::Outcome rebuild(Lock& lock, bool alone, Turns::Lease& turn);
  // `later` are the loops that have not been replayed in this workspace.
  std::optional<worker::Outcome> replay(Lock& lock, Step& step, WorkerGroup& workspace,
                                        Resumables& later);
  // Gives nothing if the replay has so far shown what the step's function saw at this position.
  std::optional<worker::Outcome> compare(Lock& lock, Step& step, WorkerGroup& workspace,
                                         std::size_t position);
  Status other_values() const;
  // Only once work has been lost. The workspace holds that many of the step's operations.
  worker::Outcome checkpoint(Lock& lock, Step& step, WorkerGroup& workspace, std::size_t operations,
                             Duration stake);
  void give_up_resuming();
  Resumables with_work();
  void note_changed_arrays(Lock& lock);
  void close_full_workspaces(Lock& lock);

  Program& program_;
  Footing& footing_;
  UnsavedSteps& steps_;
  std::mutex mutex_;
  std::condition_variable changed_;
  bool is_recovering_ = false;
  int trying_ = 0;  // Threads.
  bool is_lasting_ = true;
  recovery::Lessons lessons_;
  int table_refusals_ = 0;        // By the workers of a replay.
  std::optional<Duration> lost_;  // With the latest try, if a fault has ended any since a save.
  std::mutex resumables_mutex_;
  std::vector<std::weak_ptr<Resumable>> resumables_;
  std::shared_ptr<WorkerGroup> workspace_;
  std::vector<std::shared_ptr<WorkerGroup>> full_;  // Given up for lack of room, and not closed.
};

}  // namespace tarn::loops
