// Counts a million readings into bins. Every iteration's `++` counts, with no locks or atomics.

#include <cstdio>
#include <tarn/tarn.hpp>

int main() {
  using tarn::Index;
  constexpr int kBins = 10;
  constexpr int kWidth = 20;
  tarn::remove("readings");
  tarn::remove("histogram");
  const auto readings = tarn::create<int>("readings", tarn::Domain(1000, 1000));
  const auto bins = tarn::create<std::int64_t>("histogram", tarn::Domain(kBins));

  tarn::forall(readings.domain(), [=](Index i, Index j) { readings(i, j) = i % 100 + j % 100; });
  tarn::forall(readings.domain(), [=](Index i, Index j) { ++bins(readings(i, j) / kWidth); });

  const std::vector<std::int64_t> counts = bins.get();
  for (int bin = 0; bin < kBins; ++bin)
    std::printf("%3d to %3d %7ld %s\n", bin * kWidth, (bin + 1) * kWidth - 1, counts[bin],
                std::string(counts[bin] / 5000, '#').c_str());
}
