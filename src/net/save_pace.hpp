// How fast a node may send its large saves, so that they take only what programs leave of its link.
//
// A save slows down only while packets queue, and only as far as programs are using the link. So a
// delay that has another cause can't starve it. It has no I/O or clock of its own.
#pragma once

#include <optional>

#include "base/scheduler.hpp"

namespace tarn::net {

class SavePace {
 public:
  // What happened since the last sample.
  struct Sample {
    Duration span{};
    double saved_bytes = 0;
    double programs_bytes = 0;
    Duration queueing{};  // By how much a round trip now exceeds the least.
  };
  void add(const Sample& sample);

  // In bytes a second. Empty if saves may go as fast as they can.
  std::optional<double> limit() const { return limit_; }

 private:
  // In bytes a second: lately, and the most that both have come to.
  double saves_ = 0;
  double programs_ = 0;
  double capacity_ = 0;
  std::optional<double> limit_;
};

}  // namespace tarn::net
