// Times exact sums on one core, with the values in cache.
#include <fmt/core.h>

#include <algorithm>
#include <chrono>
#include <cmath>
#include <numeric>
#include <random>
#include <vector>

#include "tarn/detail/exact_sum.hpp"

namespace {

using tarn::detail::ExactSum;

constexpr std::size_t kCount = 4096;

// Prints the best time for each of the `units` things that `work` does.
template <class Work>
void report(const std::string& name, std::size_t units, Work work) {
  std::chrono::duration<double, std::nano> best = std::chrono::seconds(1);
  for (int round = 0; round < 2000; ++round) {
    const auto start = std::chrono::steady_clock::now();
    [[maybe_unused]] const volatile double result = work();
    best = std::min<decltype(best)>(best, std::chrono::steady_clock::now() - start);
  }
  fmt::print("{:44} {:6.2f} ns\n", name, best.count() / static_cast<double>(units));
}

template <class Float>
std::vector<Float> values_over(int binades) {
  std::mt19937_64 random(1);
  std::normal_distribution<Float> normal;
  std::vector<Float> values(kCount);
  for (Float& value : values) {
    value = std::ldexp(normal(random), static_cast<int>(random() % binades) - binades / 2);
  }
  return values;
}

template <class Float>
void report_bulk(const std::string& name, const std::vector<Float>& values) {
  report(name, kCount, [&] {
    ExactSum sum;
    sum.add(values.data(), values.size());
    return sum.to_double();
  });
}

}  // namespace

int main() {
  const auto values = values_over<double>(1);
  report("a value: plain inexact loop", kCount,
         [&] { return std::accumulate(values.begin(), values.end(), 0.0); });
  report_bulk("a value: float64, normal", values);
  report_bulk("a value: float32, normal", values_over<float>(1));
  report_bulk("a value: float64, over 200 binades", values_over<double>(200));
  report_bulk("a value: float64, over 2000 binades", values_over<double>(2000));
  report("a value: one at a time", kCount, [&] {
    ExactSum sum;
    for (const double value : values) sum.add(value);
    return sum.to_double();
  });
  for (const std::size_t terms : {2, 4, 10}) {
    report(fmt::format("a sum of {} terms", terms), kCount / terms, [&] {
      double total = 0;
      for (std::size_t i = 0; i + terms <= kCount; i += terms) {
        total += tarn::detail::exact_sum(&values[i], terms);
      }
      return total;
    });
  }
}
