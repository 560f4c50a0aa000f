// The mean of each calendar month, and each month's departure from it, skipping missing values.
// The array holds floats by month, latitude and longitude. Month 0 of the result is its first.
//
//   tarn import ostia_monthly.nc --var surface_temperature --as sst
//   example-climatology sst
//   tarn export sst-anomaly anomaly.nc

#include <cmath>
#include <cstdio>
#include <tarn/tarn.hpp>

int main(int argc, char** argv) try {
  using tarn::Index;
  if (argc != 2) throw tarn::Error("usage: example-climatology ARRAY");
  const std::string name = argv[1];
  const auto field = tarn::open<float, 3>(name);
  const Index months = field.domain().extent(0);
  const tarn::Domain year(12, field.domain().extent(1), field.domain().extent(2));

  // An array with the field's attributes has those of its coordinates that fit.
  tarn::Attributes attributes = tarn::describe(name).attributes;
  attributes.erase("standard_name");
  tarn::remove(name + "-anomaly");
  tarn::remove(name + "-climatology");
  const auto anomaly = tarn::create<float>(name + "-anomaly", field.domain(), attributes);
  const auto normal = tarn::create<double>(name + "-climatology", year, attributes);

  tarn::step([&] {
    tarn::forall(year, [=](Index month, Index y, Index x) {
      double sum = 0;
      int count = 0;
      for (Index t = month; t < months; t += 12) {
        const float value = field(t, y, x);
        if (!std::isnan(value)) sum += value, ++count;
      }
      normal(month, y, x) = count > 0 ? sum / count : NAN;
    });
    tarn::forall(field.domain(), [=](Index t, Index y, Index x) {
      anomaly(t, y, x) = static_cast<float>(field(t, y, x) - normal(t % 12, y, x));
    });
  });

  const auto [value, at] = tarn::reduce(
      field.domain(), tarn::nanmaxloc, [=](Index t, Index y, Index x) { return anomaly(t, y, x); });
  std::printf("largest anomaly: %+.3f at (%ld, %ld, %ld)\n", value, at[0], at[1], at[2]);
} catch (const tarn::Error& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
