// Looks up a gridded field at many weather stations. Each lookup reads the station's cell and then
// the grid there. The runtime batches both reads, though one depends on the other.

#include <cmath>
#include <cstdio>
#include <tarn/tarn.hpp>

int main() {
  using tarn::Index;
  for (const char* name : {"grid", "station-rows", "station-columns", "station-values"})
    tarn::remove(name);
  const auto grid = tarn::create<float>("grid", tarn::Domain(720, 1440));
  const tarn::Domain stations(100'000);
  const auto row = tarn::create<int>("station-rows", stations);
  const auto column = tarn::create<int>("station-columns", stations);
  const auto value = tarn::create<float>("station-values", stations);

  tarn::forall(grid.domain(), [=](Index y, Index x) {
    grid(y, x) = 300.0F - 0.125F * std::abs(y - 360) + 0.25F * (x % 8);
  });
  tarn::forall(stations, [=](Index k) {
    row(k) = k * 7919 % 720;
    column(k) = k * 104'729 % 1440;
  });

  tarn::forall(stations, [=](Index k) { value(k) = grid(row(k), column(k)); });

  const auto [mean, coldest] = tarn::reduce(stations, std::tuple(tarn::mean, tarn::minloc),
                                            [=](Index k) { return value(k); });
  std::printf("mean %.4f K, coldest %.3f K at station %ld\n", mean, coldest.value,
              coldest.index[0]);
}
