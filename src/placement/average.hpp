// A mean in which old samples fade.
#pragma once

#include <algorithm>

namespace tarn::placement {

class Average {
 public:
  explicit Average(double prior) : value_(prior) {}

  // The first sample replaces the prior.
  void add(double sample) {
    samples_ = std::min(samples_ + 1, kMemory);
    value_ += (sample - value_) / samples_;
  }
  // For a time, which an interruption can make far too long but nothing can make too short. One
  // sample counts as at most `most_growth` times the mean.
  void add_time(double sample, double most_growth) {
    if (samples_ < kMemory / 2) value_ = std::min(value_, most_growth * sample);
    add(measured() ? std::min(sample, most_growth * std::max(value_, 1e-3)) : sample);
  }
  double value() const { return value_; }
  bool measured() const { return samples_ > 0; }

 private:
  static constexpr int kMemory = 8;
  double value_;
  int samples_ = 0;
};

}  // namespace tarn::placement
