// Lets all the threads of an OpenMP team use arrays, in the name of the body that started it.
//
// None of them has a block at hand, so every access comes to the runtime. There they take turns
// with the body's Context and its thread's scheduler. No fiber is suspended within a region.
#pragma once

#include <mutex>

#include "process_state/ambient/openmp.hpp"
#include "tarn/detail/context.hpp"
#include "worker/execute/lone_lane.hpp"

namespace tarn::worker {

class ThreadScheduler;

class Team {
 public:
  using Work = openmp::Work;

  // A thread, while it runs its share of the region.
  struct Member {
    Team& team;
    bool has_turn = false;
    LoneLane lane;
  };

  // While one lives, a member may use the runtime. To any other thread it is nothing.
  class RuntimeLock {
   public:
    RuntimeLock() {
      if (taker_ != nullptr) [[unlikely]]
        begin();
    }
    RuntimeLock(const RuntimeLock&) = delete;
    ~RuntimeLock() {
      if (taker_ != nullptr) [[unlikely]]
        end(*taker_);
    }

   private:
    friend class Team;
    void begin();
    static void end(Member& member);

    Member* const taker_ = own != nullptr && !own->has_turn ? own : nullptr;
  };

  // For each region that starts in a worker.
  static void run_region(openmp::Fork fork, Work region, unsigned threads);

  static Member* member() { return own; }  // The calling thread, or null.
  // Where a fiber would end. A thread other than the body's can only crash, which ends the fiber.
  static void crash_unless_on_fiber();
  // The thread's fiber has stopped. If that was within a region, no member has a turn again.
  static void disband();

 private:
  Team();
  static void run(openmp::Fork fork, Work region);
  void take_part(Work region);

  [[gnu::tls_model("initial-exec")]] static constinit inline thread_local Member* own = nullptr;
  [[gnu::tls_model("initial-exec")]] static constinit inline thread_local Team* led = nullptr;

  ThreadScheduler& thread_;
  const std::uint32_t seat_;
  std::recursive_timed_mutex mutex_;
  detail::Context bodys_;
};

}  // namespace tarn::worker
