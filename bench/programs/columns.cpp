// Implicit vertical diffusion: five tridiagonal solves down each column of (level, y, x).
// usage: columns forall|lines
#include "common.hpp"

constexpr Index kLevels = 60, kRows = sized(50, 500), kWidth = 1000, kPlane = kRows * kWidth;

void solve(const auto& get, const auto& set) {
  double c[kLevels], d[kLevels];
  for (Index k = 0; k < kLevels; ++k) {
    const double lower = k ? -0.4 : 0, upper = k < kLevels - 1 ? -0.4 : 0;
    const double pivot = 1 / (1 - lower - upper - (k ? lower * c[k - 1] : 0));
    c[k] = upper * pivot;
    d[k] = (get(k) - (k ? lower * d[k - 1] : 0)) * pivot;
  }
  for (Index k = kLevels - 2; k >= 0; --k) d[k] -= c[k] * d[k + 1];
  for (Index k = 0; k < kLevels; ++k) set(k, d[k]);
}

int main(int, char** words) {
  const auto t = fresh<double>("columns/t", Domain{kLevels, kRows, kWidth});
  tarn::forall(t.domain(), [=](Index k, Index y, Index x) {
    t(k, y, x) = 280 + uniform(k * kPlane + y * kWidth + x);
  });
  std::vector<double> plain = t.get();

  const auto diffuse = [&] {
    if (words[1] == std::string("lines"))
      return tarn::for_lines(tarn::axis(0), tarn::inout(t), [](Index, Index, std::span<double> t) {
        solve([&](Index k) { return t[k]; }, [&](Index k, double v) { t[k] = v; });
      });
    tarn::forall(Domain{kRows, kWidth}, [=](Index y, Index x) {
      solve([&](Index k) { return +t(k, y, x); }, [&](Index k, double v) { t(k, y, x) = v; });
    });
  };
  const double cluster = seconds([&] {
    tarn::step([&] {
      for (int n = 0; n < 5; ++n) diffuse();
    });
  });
  const double one_core = seconds([&] {
    for (int n = 0; n < 5; ++n)
      for (Index i = 0; i < kPlane; ++i)
        solve([&](Index k) { return plain[k * kPlane + i]; },
              [&](Index k, double v) { plain[k * kPlane + i] = v; });
  });
  const long wrong = mismatches(t.get(), plain);
  tarn::remove_now("columns/t");
  return verdict("columns", cluster, one_core, wrong);
}
