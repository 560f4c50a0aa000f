// How a worker's threads share cores with each other, with its event loop and with its node.
#pragma once

#include <cstddef>
#include <vector>

#include "base/scheduler.hpp"

namespace tarn::worker {

// Linux lets a busy thread finish a slice of some milliseconds before one that has woken gets its
// core, and other workers wait that long for each reply. So a busy thread offers its core.
class Courtesy {
 public:
  // An offer may cost a thread the rest of its slice. So one that must keep its share makes few
  // while some other program is busy on its core, and any thread does so in a crowd. It learns that
  // from its offers, so a thread should keep one for life.
  enum class Share : std::uint8_t { kKept, kGivenUp };
  explicit Courtesy(Share share) : share_(share) {}

  // Between pieces of work. It is cheap to call often.
  void offer_core();

 private:
  Share share_;
  Time next_{};
};

// Linux tends to wake a thread near its waker, and so leaves two that run bodies on one core, and
// another core idle. While this lives, the calling thread can wake only on the core that goes with
// its `seat`. Bodies, and the threads that they start, still have all the worker's cores.
class WakeOnOwnCore {
 public:
  explicit WakeOnOwnCore(std::size_t seat);
  WakeOnOwnCore(const WakeOnOwnCore&) = delete;
  ~WakeOnOwnCore();

 private:
  std::vector<int> cores_;
};

}  // namespace tarn::worker
