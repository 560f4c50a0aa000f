"""Sparse steps that follow one another faster than their patches are folded lose no write, and keep the nodes within --memory.

The first are saved as patches, and later ones partly as whole blocks, as the groups' room runs out.
Half of them have a second loop that reads the first one's writes. A node is killed during two of the saves, and comes back.
"""

import signal
import time

from _large import figure
from rig import Cluster, program, verdict

MEMORY_MIB = 256
VICTIMS = {"saving 1\n": 0, "saving 6\n": 1}

update = program(
    r"""
#include <cstdio>
#include <tarn/tarn.hpp>
using tarn::Index;
constexpr Index kBlocks = 12'000, kSide = 65536, kChanged = 100, kSteps = 40;
int main() {
  const auto line = tarn::Domain(kBlocks * kSide).distributed(tarn::Distribution::block, {kSide});
  const auto a = tarn::create<std::int8_t>("a", line);
  for (Index step = 0; step < kSteps; ++step) {
    tarn::step([&] {
      tarn::forall(tarn::Domain(kBlocks * kChanged), [=](Index k) { a(k / kChanged * kSide + k % kChanged * 640 + step) = 1; });
      if (step % 2) tarn::forall(tarn::Domain(kBlocks), [=](Index k) { a(k * kSide + step) = a(k * kSide + 640 + step) + 1; });
      std::printf("saving %ld\n", step), std::fflush(stdout);
    });
  }
  const Index sum = tarn::reduce(line, tarn::sum, [=](Index k) { return Index{a(k)}; });
  std::puts(sum == kSteps * kBlocks * kChanged + kSteps / 2 * kBlocks ? "right" : "wrong");
}
"""
)
cluster = Cluster(3, "--threads", 1, "--memory", f"{MEMORY_MIB}M")
child, said = cluster.start(update), ""
for said in child.stdout:
    if said in VICTIMS:
        time.sleep(0.2)
        cluster.signal(VICTIMS[said], signal.SIGKILL)
        child.stdout.readline()
        cluster.up()
peak = max(figure(cluster.pid(node), "status", "VmHWM") for node in range(3)) >> 10
verdict(
    said == "right\n" and peak <= MEMORY_MIB,
    f"{said} {child.stderr.read()[-200:]} and a node of {MEMORY_MIB} MiB took {peak}",
)
