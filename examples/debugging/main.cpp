// A body with a bug. Build it with: tarn c++ -g main.cpp -o rain
// Usage: rain [GAUGES [BROKEN_GAUGE]]
#include <cassert>
#include <cstdio>
#include <string>
#include <tarn/tarn.hpp>

using tarn::Index;

double millimetres(double inches) {
  assert(inches >= 0);
  return 25.4 * inches;
}

int main(int count, char** arguments) try {
  const Index size = count > 1 ? std::stol(arguments[1]) : 1000;
  const Index broken = count > 2 ? std::stol(arguments[2]) : 417;
  tarn::remove("rain");
  const auto rain = tarn::create<double>("rain", tarn::Domain{size});
  tarn::forall(rain.domain(), [=](Index i) { rain(i) = i == broken ? -999 : i % 3; });

  const double total = tarn::reduce(rain.domain(), tarn::sum, [=](Index i) {
    if (rain(i) < 0) std::printf("gauge %ld reads %g\n", i, +rain(i));
    return millimetres(rain(i));
  });
  std::printf("%.1f mm\n", total);
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
