// How much work nodes have really finished, beside one another.
#pragma once

#include <map>

#include "base/ids.hpp"
#include "base/scheduler.hpp"

namespace tarn::placement {

class Paces {
 public:
  // A shorter pass may have met just a spell, which would be over before new homes were of use.
  static constexpr Duration kTellingPass = std::chrono::seconds(5);

  // What some nodes finished in the same time, each for its size, during a pass that took so long.
  // In lots they store one another's blocks meanwhile, and at their homes they don't.
  void note(const std::map<NodeId, double>& work, bool is_at_homes, Duration taken, Time now);
  // At most 1, which is also that of a node that is about as quick as most, or is not known.
  double speed_of(NodeId node, Time now) const;
  bool knows_any(Time now) const { return now < until_; }

 private:
  struct Pace {
    double latest = 1;
    double speed = 1;
    Time until;
  };
  std::map<NodeId, Pace> paces_;
  Time until_ = Time::min();
};

}  // namespace tarn::placement
