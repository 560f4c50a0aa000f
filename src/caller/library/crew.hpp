// Makes the threads of an OpenMP team in the program belong to the step, or the serial loop, that
// their first thread is in. They take turns to use it.
#pragma once

#include <mutex>

#include "process_state/ambient/openmp.hpp"
#include "worker/execute/lone_lane.hpp"

namespace tarn::loops {
class OpenStep;
}

namespace tarn::library {

class Crew {
 public:
  // A thread, while it runs its share of a region.
  struct Member {
    loops::OpenStep* step = nullptr;  // Null if the team is in none.
    std::mutex* turns = nullptr;
    bool has_turn = false;
    worker::LoneLane lane;
  };

  // While one lives, a member may use the step or loop. To any other thread it is nothing.
  class StepLock {
   public:
    StepLock() {
      if (taker_ == nullptr) [[likely]]
        return;
      taker_->turns->lock();
      taker_->has_turn = true;
    }
    StepLock(const StepLock&) = delete;
    ~StepLock() {
      if (taker_ == nullptr) [[likely]]
        return;
      taker_->has_turn = false;
      taker_->turns->unlock();
    }

   private:
    Member* const taker_ = own != nullptr && own->step != nullptr && !own->has_turn ? own : nullptr;
  };

  // For each region that the program starts.
  static void run(openmp::Fork fork, openmp::Work region, unsigned threads);

  static Member* member() { return own; }  // The calling thread, or null.

  // It lives while its thread has a step open.
  class OpenMark {
   public:
    OpenMark();
    OpenMark(const OpenMark&) = delete;
    ~OpenMark();

   private:
    const bool counts_ = !openmp::is_in_region();
    const openmp::OwnTasks tasks_;
  };
  // Whether the calling thread is in a team that run() has not seen start, and that may be within
  // a step.
  static bool may_have_escaped();

 private:
  [[gnu::tls_model("initial-exec")]] static constinit inline thread_local Member* own = nullptr;
};

}  // namespace tarn::library
