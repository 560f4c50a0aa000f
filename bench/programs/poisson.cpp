// Poisson's equation in a channel: FFTW along x, a tridiagonal solve along y, and FFTW back again.
// usage: poisson forall|lines
#include <fftw3.h>

#include "common.hpp"

constexpr Index kRows = sized(1280, 4096), kWidth = kRows;
fftw_plan forward, backward;  // Of real values in place, so a row holds the cosines and the sines.

void solve(Index place, std::span<double> d) {
  std::vector<double> c(kRows);
  const double diagonal = 2 * std::cos(2 * M_PI * std::min(place, kWidth - place) / kWidth) - 4;
  for (Index y = 0; y < kRows; ++y) {
    c[y] = 1 / (diagonal - (y ? c[y - 1] : 0));
    d[y] = (d[y] - (y ? d[y - 1] : 0)) * c[y];
  }
  for (Index y = kRows - 2; y >= 0; --y) d[y] -= c[y] * d[y + 1];
}

constexpr auto kForward = [](Index, std::span<double> row) {
  fftw_execute_r2r(forward, row.data(), row.data());
};
constexpr auto kSolve = [](Index place, std::span<double> column) { solve(place, column); };
constexpr auto kBackward = [](Index, std::span<double> row) {
  fftw_execute_r2r(backward, row.data(), row.data());
  for (double& value : row) value /= kWidth;
};

int main(int, char** words) {
  std::vector<double> line(kWidth);
  for (const auto& [plan, kind] : {std::pair(&forward, FFTW_R2HC), {&backward, FFTW_HC2R}})
    *plan =
        fftw_plan_r2r_1d(kWidth, line.data(), line.data(), kind, FFTW_ESTIMATE | FFTW_UNALIGNED);
  const auto f = fresh<double>("poisson/f", Domain{kRows, kWidth});
  tarn::forall(f.domain(), [=](Index y, Index x) { f(y, x) = uniform(y * kWidth + x) - 0.5; });
  std::vector<double> plain = f.get();

  const auto along = [&](int axis, auto body) {
    if (words[1] == std::string("lines"))
      return tarn::for_lines(tarn::axis(axis), tarn::inout(f), body);
    tarn::forall(Domain{kRows}, [=](Index i) {
      std::vector<double> values(kWidth);
      for (Index k = 0; k < kWidth; ++k) values[k] = axis == 0 ? +f(k, i) : +f(i, k);
      body(i, values);
      for (Index k = 0; k < kWidth; ++k) f(axis == 0 ? k : i, axis == 0 ? i : k) = values[k];
    });
  };
  const double cluster = seconds([&] {
    tarn::step([&] {
      along(1, kForward);
      along(0, kSolve);
      along(1, kBackward);
    });
  });
  const double one_core = seconds([&] {
    for (Index y = 0; y < kRows; ++y) kForward(y, std::span(plain).subspan(y * kWidth, kWidth));
    for (Index x = 0; x < kWidth; ++x) {
      for (Index y = 0; y < kRows; ++y) line[y] = plain[y * kWidth + x];
      solve(x, line);
      for (Index y = 0; y < kRows; ++y) plain[y * kWidth + x] = line[y];
    }
    for (Index y = 0; y < kRows; ++y) kBackward(y, std::span(plain).subspan(y * kWidth, kWidth));
  });
  const long wrong = mismatches(f.get(), plain);
  tarn::remove_now("poisson/f");
  return verdict("poisson", cluster, one_core, wrong);
}
