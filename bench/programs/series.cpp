// The running total of each cell's rain, in (day, y, x). The form "map" is a plain loop, for
// comparison, and "growing" is a scan of an array that has a block for each day.
// usage: series forall|lines|scan|growing|map
#include <numeric>

#include "common.hpp"

constexpr Index kDays = 1460, kRows = sized(32, 256), kWidth = 512, kPlane = kRows * kWidth;

int main(int, char** words) {
  const std::string form = words[1];
  const Domain all{kDays, kRows, kWidth};
  const auto rain = fresh<float>("series/rain", form == "growing" ? all.growing() : all);
  const auto total = fresh<float>("series/total", all);
  tarn::forall(rain.domain(), [=](Index day, Index y, Index x) {
    rain(day, y, x) = static_cast<float>(10 * uniform(day * kPlane + y * kWidth + x));
  });

  const double cluster = seconds([&] {
    if (form == "map") {
      tarn::forall(all,
                   [=](Index day, Index y, Index x) { total(day, y, x) = 3 * rain(day, y, x); });
    } else if (form == "forall") {
      tarn::forall(Domain{kRows, kWidth}, [=](Index y, Index x) {
        float sum = 0;
        for (Index day = 0; day < kDays; ++day) total(day, y, x) = sum += rain(day, y, x);
      });
    } else if (form == "lines") {
      tarn::for_lines(tarn::axis(0), tarn::in(rain), tarn::out(total),
                      [](Index, Index, std::span<const float> fallen, std::span<float> sums) {
                        std::partial_sum(fallen.begin(), fallen.end(), sums.begin());
                      });
    } else {
      tarn::scan(tarn::axis(0), rain, total);
    }
  });
  std::vector<float> plain = rain.get();
  const double one_core = seconds([&] {
    if (form == "map") {
      for (float& value : plain) value *= 3;
    } else {
      for (Index k = kPlane; k < kDays * kPlane; ++k) plain[k] += plain[k - kPlane];
    }
  });
  const bool right = total.get() == plain;
  for (const char* name : {"series/rain", "series/total"}) tarn::remove_now(name);
  return verdict("series", cluster, one_core, right ? 0 : 1);
}
