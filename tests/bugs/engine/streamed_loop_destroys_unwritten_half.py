"""After a node is killed, a repeated loop that assigns half of each block overwrites the other half with rubbish, and that is saved.

Promise: docs/guarantees.md, "Killing, pausing, cutting off or restarting a node may cost time, but never changes an answer", and
"An acknowledged write is saved".
What happens: an array is filled with sevens. Steps then repeat `if (x < kWidth / 2) a(y, x) = a(y, (x + 1) % (kWidth / 2)) + 1`.
One node of three is killed between two steps. After the next steps, the eastern half, which no loop writes, holds other values,
for every program. There is no error.
Expected: the eastern half still holds sevens.
How often: only on a busy machine: 1 of 3 runs on one core, and none of 12 on more. So `right` proves little.
Cause (read, and the trigger shown): find_whole_targets in src/worker/plans/supply.cpp adds up the assigned elements of all the pieces in
a LoopPlan. The plan keeps its old pieces when iterations_in_planned_piece changes, as when a worker gets more blocks or fewer threads. So
pieces overlap, and two halves count as the whole block. PlannedRunner::open_whole_targets then takes uninitialised memory for the block.
"""

# Open bug: expected to fail.

import signal

from rig import Cluster, program, undecided, verdict

model = program(
    r"""
#include <cstdio>
#include <tarn/tarn.hpp>
using tarn::Index;
constexpr Index kWidth = 256;
int main() try {
  std::vector<tarn::Array<double, 2>> arrays;
  for (const Index rows : {192, 288, 384, 576}) {
    const auto a = tarn::create<double>("a" + std::to_string(rows), tarn::Domain(rows, kWidth).distributed(tarn::Distribution::block, {32, kWidth}));
    tarn::forall(a.domain(), [=](Index y, Index x) { a(y, x) = 7; });
    arrays.push_back(a);
  }
  for (int round = 1; round <= 2; ++round) {
    for (const auto a : arrays)
      for (int step = 0; step < 3; ++step)
        tarn::step([&] {
          for (int t = 0; t < 50; ++t)
            tarn::forall(a.domain(), [=](Index y, Index x) {
              if (x < kWidth / 2) a(y, x) = a(y, (x + 1) % (kWidth / 2)) + 1;
            });
        });
    long wrong = 0;
    double example = 0;
    for (const auto a : arrays) {
      const std::vector<double> all = a.get({{0, 0}, {a.domain().size() / kWidth, kWidth}});
      for (Index k = 0; k < std::ssize(all); ++k)
        if (all[k] != (k % kWidth < kWidth / 2 ? 7 + 150 * round : 7)) ++wrong, example = all[k];
    }
    std::printf("%ld %g\n", wrong, example);
    std::fflush(stdout);
    std::getchar();
  }
} catch (const tarn::Error& error) {
  std::printf("error: %s\n", error.what());
}
""",
    "-w",
)


def attempt(kills: bool) -> list[str]:
    cluster = Cluster(3, "--threads", 2, "--memory", "1G")
    running = cluster.start(model)
    if (before := running.stdout.readline()).split()[:1] != ["0"]:
        undecided(f"before any fault: {before}")
    if kills:
        cluster.signal(1, signal.SIGKILL)
    after = running.communicate("\n\n", timeout=80)
    cluster.down()
    if not after[0][:1].isdigit():
        undecided(str(after))
    return after[0].split()


if (control := attempt(False))[0] != "0":
    undecided(f"with no fault, {control[0]} elements are wrong")
wrong, example = attempt(True)
verdict(
    wrong == "0",
    f"after one node was killed, {wrong} saved elements are wrong"
    + (f", such as {example}" if wrong != "0" else ""),
)
