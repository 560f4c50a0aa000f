"""The mean along a growing array beyond memory takes about as long for 63 days as for 64."""

# Open bug: expected to fail.
from rig import Cluster, program, undecided, verdict

SOURCE = r"""
#include <chrono>
#include <cstdio>
#include <tarn/tarn.hpp>
using tarn::Index;

int main(int, char** argv) {
  const std::string name = std::string("days") + argv[1];
  tarn::create<double>(name, tarn::Domain{0, 721, 1440}.growing());
  const auto days = tarn::extend<double, 3>(name, atoi(argv[1]), [](const auto& longer, Index) {
    tarn::forall(longer.domain(), [=](Index t, Index y, Index x) { longer(t, y, x) = t + 0.37 * y + x; });
  });
  const auto map = tarn::create<double>("mean-" + name, tarn::Domain(721, 1440));
  const auto began = std::chrono::steady_clock::now();
  tarn::reduce(days.domain(), tarn::along(map, 0), tarn::mean, [=](Index t, Index y, Index x) { return days(t, y, x); });
  std::printf("%f\n", std::chrono::duration<double>(std::chrono::steady_clock::now() - began).count());
}
"""

binary, cluster = program(SOURCE), Cluster(3, "--threads", 4, "--memory", "128M")
longer = cluster.run(binary, 64)
if longer.returncode:
    undecided(f"64 days ended with {longer.returncode}: {longer.stderr[-300:]}")
allowed = 6 * float(longer.stdout) + 5
shorter = cluster.run(binary, 63, limit=allowed + 25)
if shorter.returncode not in (0, 124):
    undecided(f"63 days ended with {shorter.returncode}: {shorter.stderr[-300:]}")
took = (
    f"took {float(shorter.stdout):.0f} s"
    if shorter.stdout
    else f"had not ended in {allowed + 25:.0f} s"
)
verdict(
    bool(shorter.stdout) and float(shorter.stdout) < allowed,
    f"the mean of 64 days took {float(longer.stdout):.1f} s, and that of 63 {took}",
)
