// The time that a unit of work takes, as a prediction which each new measurement checks.
//
// Plans get their times for iterations and records only from here. docs/cost-model.md says why.
#pragma once

#include <algorithm>
#include <cmath>

#include "placement/load_report.hpp"

namespace tarn::placement {

class Estimate {
 public:
  // A measurement replaces the prediction in so far as it is longer than `memory_ns`.
  explicit Estimate(double memory_ns = 0) : memory_ns_(memory_ns) {}

  // Only a prediction that was too long is wrong: it would move work that is better left alone.
  void check(TimedWork measured) {
    const double each_ns = measured.ns / measured.count;
    const double predicted_ns = predicted_ns_;
    const bool holds = predicted_ns > 0 && predicted_ns <= kMostError * each_ns;
    basis_ns_ = (holds ? std::min(basis_ns_, memory_ns_) : 0) + measured.ns;
    predicted_ns_ =
        holds ? predicted_ns * std::pow(each_ns / predicted_ns, measured.ns / basis_ns_) : each_ns;
    ns_ = holds ? std::min(predicted_ns, predicted_ns_) : 0;
  }
  // 0 until a prediction has been checked, and while the last has proved wrong.
  float ns() const { return static_cast<float>(ns_); }

 private:
  static constexpr double kMostError = 4;

  double memory_ns_;
  double basis_ns_ = 0;  // The measured time that the prediction rests on.
  double predicted_ns_ = 0;
  double ns_ = 0;
};

}  // namespace tarn::placement
