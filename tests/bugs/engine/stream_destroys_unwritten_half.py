"""A loop that relaxes even and odd rows in turn gives a plain loop's values after a node is killed."""

import signal

from _half import check

SOURCE = r"""
int main(int, char** words) {
  const Index ny = std::stol("288"), nx = 256;
  const auto grid = Domain(ny, nx).distributed(tarn::Distribution::block, {32, nx});
  const auto a = tarn::create<double>(words[1], grid);
  std::vector<double> plain(ny * nx);
  for (Index i = 0; i < ny * nx; ++i) plain[i] = 280 + i % 17;
  a.put(plain);
  for (int step = 0; step < 16; ++step) {
    if (step == 6) pause_here();
    tarn::step([&] {
      for (int k = 0; k < 60; ++k) {
        const Index colour = k % 2;
        tarn::forall(grid, [=](Index y, Index x) {
          if (y % 2 == colour) a(y, x) = 0.5 * (a((y + 1) % ny, x) + a((y + ny - 1) % ny, x)) + 1;
        });
      }
    });
    for (int k = 0; k < 60; ++k)
      for (Index y = k % 2; y < ny; y += 2)
        for (Index x = 0; x < nx; ++x)
          plain[y * nx + x] = 0.5 * (plain[(y + 1) % ny * nx + x] + plain[(y + ny - 1) % ny * nx + x]) + 1;
    compare(step, a.get(), plain);
  }
  std::puts("done");
}
"""

check(
    SOURCE,
    lambda cluster, attempt: cluster.signal(2 - attempt, signal.SIGKILL),
    "one node of three was killed between two steps",
)
