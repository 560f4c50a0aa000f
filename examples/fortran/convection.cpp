// Column physics in Fortran. Build it with: tarn c++ column.f90 convection.cpp -o convection
#include <cstdio>
#include <tarn/tarn.hpp>

extern "C" int adjust(int levels, const double* heating, double* theta);

int main() try {
  using tarn::Index;
  constexpr Index kLevels = 40, kRows = 90, kColumns = 180;
  tarn::remove("convection/depth");
  const auto depth = tarn::create<int>("convection/depth", tarn::Domain{kRows, kColumns});

  tarn::step([&] {
    const tarn::Domain air{kLevels, kRows, kColumns};
    const auto theta = tarn::temporary<double>(air);
    const auto heating = tarn::temporary<double>(air);
    tarn::forall(air, [=](Index level, Index y, Index x) {
      theta(level, y, x) = 290 + static_cast<double>(level);
      heating(level, y, x) = level == 0 ? static_cast<double>(std::min(y, kRows - y)) : 0;
    });
    tarn::for_lines(
        tarn::axis(0), tarn::in(heating), tarn::inout(theta),
        [=](Index y, Index x, std::span<const double> warmth, std::span<double> column) {
          depth(y, x) = adjust(kLevels, warmth.data(), column.data());
        });
  });
  std::printf("%d levels mix at the pole, and %d at the equator\n", +depth(0, 0),
              +depth(kRows / 2, 0));
} catch (const tarn::Error& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
