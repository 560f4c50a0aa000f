// Exact sums that skip NaN, with the widest vectors that the processor has.
#include <algorithm>

#include "base/exact/window.hpp"
#include "tarn/detail/vectors.hpp"
#include "tarn/reducers.hpp"

namespace tarn::detail {
namespace {

// Copies a run with -0 for each NaN. Adding that changes nothing, not even the sign of a zero.
template <class T>
struct Blanking {
  const T* values;
  T* blanked;
  Index count;
  Index numbers = 0;

  template <int Bytes>
  static void run(Blanking& job) {
    const T* __restrict from = job.values;
    T* __restrict to = job.blanked;
    int numbers = 0;
    for (Index k = 0, count = job.count; k < count; ++k) {
      const T value = from[k];
      to[k] = is_nan(value) ? -T{0} : value;
      numbers += is_nan(value) ? 0 : 1;
    }
    job.numbers = numbers;
  }
};

template <class T>
Index add_runs(ExactSum& sum, const T* values, Index count) {
  constexpr auto kRun = static_cast<Index>(exact::kMaxRun);
  constexpr auto kStep = static_cast<Index>(exact::kRunStep);
  static const auto kBlank = Versions<Blanking<T>, Blanking<T>&>::kAll[vector_level()];
  alignas(64) std::array<T, kRun> blanked;
  Index numbers = 0;
  for (Index begin = 0; begin < count; begin += kRun) {
    Blanking<T> job{values + begin, blanked.data(), std::min(kRun, count - begin)};
    kBlank(job);
    if (job.numbers == 0) continue;  // The sum of no numbers is +0.
    const Index padded = (job.count + kStep - 1) / kStep * kStep;
    std::fill(blanked.begin() + job.count, blanked.begin() + padded, -T{0});
    sum.add(blanked.data(), padded);
    numbers += job.numbers;
  }
  return numbers;
}

}  // namespace

Index add_numbers(ExactSum& sum, const double* values, Index count) {
  return add_runs(sum, values, count);
}
Index add_numbers(ExactSum& sum, const float* values, Index count) {
  return add_runs(sum, values, count);
}

}  // namespace tarn::detail
