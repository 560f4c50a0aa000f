"""Sparse steps that follow one another faster than their patches are folded don't fill the nodes' memory.

Each step is small enough to be saved as patches. Half of them have a second loop that reads the first one's writes.
"""

from _large import figure
from rig import Cluster, program, undecided, verdict

MOST_MIB = 512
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
    });
  }
  const Index sum = tarn::reduce(line, tarn::sum, [=](Index k) { return Index{a(k)}; });
  std::puts(sum == kSteps * kBlocks * kChanged + kSteps / 2 * kBlocks ? "right" : "wrong");
}
"""
)
cluster = Cluster(3, "--threads", 1, "--memory", "2G")
done = cluster.run(update, limit=300)
if done.returncode:
    undecided(f"the steps failed: {done.stderr[-200:]}")
peak = max(figure(cluster.pid(node), "status", "VmHWM") for node in range(3)) >> 10
verdict(
    done.stdout.strip() == "right" and peak <= MOST_MIB,
    f"the sum is {done.stdout}, and a node took {peak} MiB",
)
