"""Drawn steps of repeated loops that write parts of blocks give a plain loop's values.

Meanwhile nodes of several threads are killed, restarted and added, and an array that is larger than their memory comes and goes.
Each of those changes a worker's share or its threads, and so its pieces. SEEDS=n draws n programs.
"""

import os
import random
import signal

from _bodies import program
from rig import SCRATCH, TARN, Cluster, must, undecided, verdict

built = program(
    r"""
#include <random>
constexpr Index kWidth = 256;

// Which elements a loop writes: a half of each block, a quarter, or all.
struct Part {
  int kind;
  Index which;
  bool has(Index z, Index y, Index x) const {
    return kind == 0 ? z == which : kind == 1 ? y % 2 == which : kind == 2 ? x / (kWidth / 2) == which
         : kind == 3 ? z == which && y % 2 == 0 : true;
  }
};
struct Loop {
  Part part;
  bool adds;
  Index shift;
  int from, to;
};

void test(const std::string& seed) {
  std::mt19937 random(std::stoi(seed));
  const auto draw = [&](int count) { return int(random() % count); };
  const Index rows = 96 * (2 + draw(3));
  const auto grid = Domain(2, rows, kWidth).distributed(tarn::Distribution::block, {2, 16 << draw(2), kWidth});
  const std::array arrays{fresh<unsigned>("a", grid), fresh<unsigned>("b", grid)};
  std::array<std::vector<unsigned>, 2> plain;
  for (int k = 0; k < 2; ++k) {
    for (Index i = 0; i < grid.size(); ++i) plain[k].push_back(random());
    arrays[k].put(plain[k]);
  }
  std::vector<Loop> loops;
  for (int k = 0; k < 4; ++k) loops.push_back({{draw(k == 0 ? 3 : 5), draw(2)}, k > 1 && draw(2) == 0, 1 + draw(3), draw(2), draw(2)});

  bool has_large = false;
  for (int order = 0; (order = std::getchar()) != EOF;) {
    if (order == 'L' && (has_large = !has_large)) fresh<double>("large", Domain(1000, 1000, 1000));
    if (order == 'L' && !has_large) tarn::remove("large");
    tarn::step(draw(4) == 0 ? tarn::StepOptions(tarn::deferred) : tarn::StepOptions{}, [&] {
      for (int round = 0; round < 30; ++round)
        for (const Loop loop : loops)
          tarn::forall(grid, [=, from = arrays[loop.from], to = arrays[loop.to]](Index z, Index y, Index x) {
            if (!loop.part.has(z, y, x)) return;
            const unsigned value = 3 * from(z, (y + loop.shift) % rows, x) + from(1 - z, y, x) + 1;
            if (loop.adds) to(z, y, x) += value; else to(z, y, x) = value;
          });
    });
    for (int round = 0; round < 30; ++round)
      for (const Loop& loop : loops) {
        const std::vector<unsigned> from = plain[loop.from];
        for (Index z = 0; z < 2; ++z)
          for (Index y = 0; y < rows; ++y) {
            unsigned* const to = &plain[loop.to][(z * rows + y) * kWidth];
            const Index near = (z * rows + (y + loop.shift) % rows) * kWidth, other = ((1 - z) * rows + y) * kWidth;
            for (Index x = 0; x < kWidth; ++x)
              if (loop.part.has(z, y, x)) to[x] = loop.adds * to[x] + 3 * from[near + x] + from[other + x] + 1;
          }
      }
    std::puts(arrays[0].get() == plain[0] && arrays[1].get() == plain[1] ? "same" : "WRONG");
  }
}
""",
    "-w",
)
planned = 0
for seed in range(int(os.environ.get("SEEDS", 3))):
    draw = random.Random(seed)
    cluster = Cluster(3, "--threads", (8, 2, 4)[seed % 3], "--memory", "64M")
    child = cluster.start("sh", "-c", f"exec {built} {seed} 2>report", env={"TARN_REPORT": "2"})
    events = ["large", "large", "kill", "kill", "add"]
    draw.shuffle(events)
    is_short = False
    for number, event in enumerate(["none", *events]):
        child.stdin.write("L.." if event == "large" else "...")
        child.stdin.flush()
        if is_short and event != "large":
            cluster.up()
            is_short = False
        if event == "kill":
            cluster.signal(draw.randrange(3), signal.SIGKILL)
            is_short = True
        if event == "add":
            must(TARN, "add", env=cluster.env)
        if (said := [child.stdout.readline().strip() for _ in range(3)]) != ["same"] * 3:
            errors = (SCRATCH / "report").read_text()[-200:] if "" in said else ""
            verdict(False, f"seed {seed}, after {events[:number]}: {said} {errors}")
    child.communicate()
    planned += (SCRATCH / "report").read_text().count(" planned=")
    cluster.down()
if planned == 0:
    undecided("no loop was planned")
verdict(True, f"every step agreed with a plain loop, and {planned} loops were planned")
