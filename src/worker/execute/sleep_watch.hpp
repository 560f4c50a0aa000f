// Ends a body that waits for a thread which its worker doesn't have, such as one of main's pool.
//
// Such a body has written to what it waits on, so its launch is serial. It sleeps for good, or else
// it polls: time and again it is found asleep, or with registers that it has had before.
#pragma once

#include <sys/types.h>

#include <memory>
#include <set>

#include "process_state/globals/allocate.hpp"
#include "worker/execute/whereabouts.hpp"

namespace tarn::worker {

// It must be made on the thread that it watches, and last as long as the process.
class SleepWatch {
 public:
  explicit SleepWatch(const Whereabouts& whereabouts);

  // On the loop's thread. It goes on until the launch has nothing left to do.
  void watch(const std::weak_ptr<Launch>& launch);

 private:
  // What has been seen of one iteration.
  struct Vigil {
    std::optional<Whereabouts::Place> place;
    std::int64_t cpu_ns = -1;
    int looks = 0;
    int looks_asleep = 0;  // In a row, with no limit to the sleep.
    int wakes = 0;
    int idle = 0;  // Looks that found it getting nowhere,
    int busy = 0;  // and the others.
    std::set<std::uint64_t> registers;
  };

  void look(const std::weak_ptr<Launch>& launch, Vigil vigil);
  bool waits_in_vain(Vigil& vigil, bool has_threads);
  std::optional<bool> is_idle(Vigil& vigil);

  const Whereabouts& whereabouts_;
  const pid_t id_;
  const globals::heap::Tally& tally_ = globals::heap::tally;
  std::atomic<std::uint64_t> registers_ = 0;  // Their hash, once the thread has answered a signal.
};

}  // namespace tarn::worker
