// Scattered observations, bilinear interpolation in a (time, lat, lon) field, and statistics in
// 5-degree bins. usage: observations [observations] [sorted]
#include "common.hpp"
constexpr Index NT = sized(6, 64), NY = 721, NX = 1440, BY = 36, BX = 72;

template <class At>
float bilinear(Index t, float lat, float lon, At at) {
  const double fy = (lat + 90.) * 4, fx = lon * 4.;
  const Index y = std::min<Index>(fy, NY - 2), x = Index(fx) % NX, east = (x + 1) % NX;
  const double a = fy - y, b = fx - Index(fx);
  return (1 - a) * ((1 - b) * at(t, y, x) + b * at(t, y, east)) +
         a * ((1 - b) * at(t, y + 1, x) + b * at(t, y + 1, east));
}
Index bin(float lat, float lon) {
  return std::min<Index>((lat + 90.) / 5, BY - 1) * BX + Index(lon / 5.) % BX;
}

int main(int argc, char** argv) {
  const Index n = argc > 1 ? std::atol(argv[1]) : sized(2'000'000, 20'000'000);
  const bool sorted = argc > 2;  // By time, as in a real feed.
  std::vector<float> field(NT * NY * NX), lat(n), lon(n), value(n), model(n);
  std::vector<std::int32_t> when(n);
  for (size_t i = 0; i < field.size(); ++i) field[i] = 280 + 20 * uniform(~i);
  for (Index k = 0; k < n; ++k) {
    lat[k] = 180 * uniform(4 * k) - 90, lon[k] = 360 * uniform(4 * k + 1),
    value[k] = 280 + 20 * uniform(4 * k + 2);
    when[k] = sorted ? k * NT / n : Index(NT * uniform(4 * k + 3));
  }
  std::vector<double> sum(BY * BX), squares(BY * BX);
  std::vector<std::int64_t> count(BY * BX);
  double serial = timed("one core: interpolate", [&] {
    for (Index k = 0; k < n; ++k)
      model[k] = bilinear(when[k], lat[k], lon[k],
                          [&](Index t, Index y, Index x) { return field[(t * NY + y) * NX + x]; });
  });
  serial += timed("one core: bin", [&] {
    for (Index k = 0; k < n; ++k) {
      const Index b = bin(lat[k], lon[k]);
      const double d = value[k] - model[k];
      ++count[b], sum[b] += d, squares[b] += d * d;
    }
  });

  const tarn::Domain obs(n), bins(BY * BX);
  const auto F = fresh<float>("observations/field", tarn::Domain(NT, NY, NX));
  const auto Lat = fresh<float>("observations/lat", obs),
             Lon = fresh<float>("observations/lon", obs),
             V = fresh<float>("observations/value", obs),
             H = fresh<float>("observations/model", obs);
  const auto T = fresh<std::int32_t>("observations/time", obs);
  const auto N = fresh<std::int64_t>("observations/count", bins);
  const auto Sum = fresh<double>("observations/sum", bins),
             Squares = fresh<double>("observations/squares", bins);
  timed("tarn: load", [&] { F.put(field), Lat.put(lat), Lon.put(lon), V.put(value), T.put(when); });
  const auto at = [=](Index t, Index y, Index x) -> float { return F(t, y, x); };
  double total = timed("tarn: interpolate", [&] {
    tarn::forall(obs, [=](Index k) { H(k) = bilinear(T(k), Lat(k), Lon(k), at); });
  });
  total += timed("tarn: bin", [&] {
    tarn::forall(obs, [=](Index k) {
      const Index b = bin(Lat(k), Lon(k));
      const double d = V(k) - H(k);
      ++N(b), Sum(b) += d, Squares(b) += d * d;
    });
  });
  long wrong = mismatches(H.get(), model) + mismatches(N.get(), count) +
               mismatches(Sum.get(), sum, 1e-6) + mismatches(Squares.get(), squares, 1e-5);
  timed("tarn: interpolate again (not counted)",
        [&] { tarn::forall(obs, [=](Index k) { H(k) = bilinear(T(k), Lat(k), Lon(k), at); }); });
  if (std::getenv("WITH_ON"))
    timed("tarn: interpolate with on (not counted)", [&] {
      tarn::forall(obs, [=](Index k) {
        const Index t = T(k);
        const float la = Lat(k), lo = Lon(k);
        H(k) = tarn::on(F(t, Index((la + 90.) * 4), Index(lo * 4.) % NX),
                        [=] { return bilinear(t, la, lo, at); });
      });
    });
  wrong += mismatches(H.get(), model);
  for (const auto& a : tarn::list("observations/")) tarn::remove(a.name);
  return verdict("observations", total, serial, wrong);
}
