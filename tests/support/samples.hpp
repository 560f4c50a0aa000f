// Measurements and their percentiles, for benchmarks.
#pragma once

#include <algorithm>
#include <chrono>
#include <vector>

namespace tarn::testing {

class Samples {
 public:
  void add(double value) { values_.push_back(value); }
  void add(const Samples& more) {
    values_.insert(values_.end(), more.values_.begin(), more.values_.end());
  }
  std::size_t count() const { return values_.size(); }

  // 0 gives the least and 100 the greatest. With no samples it gives 0.
  double percentile(double percent) {
    if (values_.empty()) return 0;
    std::ranges::sort(values_);
    const auto rank = static_cast<std::size_t>(percent / 100 * static_cast<double>(count()));
    return values_[std::min(rank, count() - 1)];
  }

 private:
  std::vector<double> values_;
};

template <class Work>
double milliseconds_of(Work work) {
  const auto start = std::chrono::steady_clock::now();
  work();
  const std::chrono::duration<double, std::milli> taken = std::chrono::steady_clock::now() - start;
  return taken.count();
}

}  // namespace tarn::testing
