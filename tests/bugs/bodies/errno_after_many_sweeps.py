"""errno is that of a stencil's last sweep and element to set it, across tiles, halos and passes."""

from _serial import holds

holds(
    r"""
#include <cerrno>
#include <cmath>
#include <random>

void test() {
  constexpr Index kRows = 90, kColumns = 300;
  const auto grid = Domain(kRows, kColumns).distributed(tarn::Distribution::block, {30, 100});
  const auto sweep = fresh<double>("sweep", grid), due = fresh<double>("due", grid), x = fresh<double>("x", grid);
  std::mt19937 random(1);
  for (int round = 0; round < 40; ++round) {
    const int sweeps = round % 4 == 0 ? 1 : round % 4 == 1 ? 3 : 40;
    std::vector<double> dues(kRows * kColumns, -1), xs(dues.size(), 1);
    std::pair<int, Index> last{-1, 0};
    int expected = 0;
    for (int k = 0; k < 6; ++k) {
      const Index row = round % 3 == 0 ? 0 : random() % kRows;
      const std::pair<int, Index> at{random() % sweeps, row * kColumns + (k * 50 + 298 + random() % 4) % kColumns};
      dues[at.second] = at.first;
      xs[at.second] = -(k % 2);
      if (at > last) last = at, expected = k % 2 ? EDOM : ERANGE;
    }
    sweep.put(std::vector<double>(dues.size()));
    due.put(dues);
    x.put(xs);
    errno = 0;
    tarn::stencil(
        sweep, tarn::Stencil<2>(1, {tarn::Edge::wrap, tarn::Edge::wrap}, sweeps),
        [](auto s, auto d, auto v) { return s(0, 0) + (std::log(s(0, 0) == d(0, 0) ? v(0, 0) : 1) > 5 ? 2 : 1); }, due, x);
    compare("errno", errno, expected);
  }
}
""",
)
