"""After one node of three is killed, a repeated loop that assigns half of each block destroys the other half.

Promise: docs/guarantees.md, "Killing, pausing, cutting off or restarting a node may cost time, but never changes an
answer", and promises 1 and 4.
What happens: a program relaxes even and odd rows in turn, `if (y % 2 == colour) a(y, x) = ...`, in steps. A node is killed
between two steps. A later step returns normally, and has saved wrong values in whole blocks.
Expected: the values of a plain loop.
How often: 3 of 4 runs on a busy machine, 1 of 3 on one core, and none of 11 on idle cores. So `right` proves little.
Cause (read, and the trigger predicted from it): src/worker/plans/supply.cpp, find_whole_targets, calls a block filled if the
runs of all the plan's pieces add up to its size. With two threads or more, the size of a piece follows the worker's share
of the loop (planned_launch.cpp, iterations_in_planned_piece). When that share changes, LoopPlan::pieces_ keeps the old
pieces beside the new ones, so each run counts twice. In a stream, PlannedRunner::run_piece then opens the block with
whole_writes, which has no marks and doesn't start from the old values.
"""

# Open bug: expected to fail.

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
