// Each cell's mean and maximum along the days of an array that grows.
#include "common.hpp"

constexpr Index kDays = 1460, kRows = sized(32, 256), kWidth = 512, kPlane = kRows * kWidth;

int main() {
  const auto rain = fresh<float>("archive_mean/rain", Domain{kDays, kRows, kWidth}.growing());
  const auto mean = fresh<double>("archive_mean/mean", Domain{kRows, kWidth});
  const auto most = fresh<float>("archive_mean/most", Domain{kRows, kWidth});
  tarn::forall(rain.domain(), [=](Index day, Index y, Index x) {
    rain(day, y, x) = static_cast<float>(10 * uniform(day * kPlane + y * kWidth + x));
  });

  const double cluster = seconds([&] {
    const auto fallen = [=](Index day, Index y, Index x) { return rain(day, y, x); };
    tarn::reduce(rain.domain(), tarn::along(mean, 0), tarn::mean, fallen);
    tarn::reduce(rain.domain(), tarn::along(most, 0), tarn::max, fallen);
  });
  std::vector<float> plain(kDays * kPlane), highest(kPlane);
  for (Index k = 0; k < kDays * kPlane; ++k) plain[k] = static_cast<float>(10 * uniform(k));
  std::vector<double> means(kPlane);
  const double one_core = seconds([&] {
    for (Index day = 0; day < kDays; ++day)
      for (Index k = 0; k < kPlane; ++k) {
        means[k] += plain[day * kPlane + k];
        highest[k] = std::max(highest[k], plain[day * kPlane + k]);
      }
    for (double& sum : means) sum /= kDays;
  });
  const long wrong = mismatches(mean.get(), means, 1e-9) + mismatches(most.get(), highest);
  for (const char* name : {"archive_mean/rain", "archive_mean/mean", "archive_mean/most"})
    tarn::remove_now(name);
  return verdict("archive_mean", cluster, one_core, wrong);
}
