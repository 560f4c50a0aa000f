"""Scattered += after scattered assignments, in one step and in little memory, reads its spill about once.

Cause: the assignments were applied in the order in which the increments arrived, and each block shares its pages on disk with many others.
"""

from _large import figure
from rig import Cluster, children, program, undecided, verdict

job = program(
    r"""
#include <cstdio>
#include <tarn/tarn.hpp>
using tarn::Domain, tarn::Index;
constexpr Index kSize = 12'000 * 128, kCount = 6'000'000;
inline Index anywhere(Index k) { return Index((std::uint64_t(k + 1) * 0x9e3779b97f4a7c15 >> 20) % kSize); }
int main() {
  const auto a = tarn::create<Index>("a", Domain(kSize).distributed(tarn::Distribution::block, {128}));
  std::vector<Index> here(kSize);
  for (Index k = 0; k < kCount; ++k) here[anywhere(k)] = k;
  for (Index k = 0; k < kCount; ++k) here[anywhere(k + kCount)] += k;
  tarn::step([&] {
    tarn::forall(Domain(kCount), [=](Index k) { a(anywhere(k)) = k; });
    tarn::forall(Domain(kCount), [=](Index k) { a(anywhere(k + kCount)) += k; });
    std::puts("written"), std::fflush(stdout);
    std::getchar();
  });
  std::puts(a.get() == here ? "the serial answer" : "a wrong answer");
}
"""
)
cluster = Cluster(3, "--threads", 1, "--memory", "24M")
child = cluster.start(job)
if (said := child.stdout.readline()) != "written\n":
    undecided(said + child.stderr.read())
workers = [pid for node in range(3) for pid in children(cluster.pid(node))]
read, written = (sum(figure(pid, "io", name) for pid in workers) for name in ("rchar", "wchar"))
said, errors = child.communicate("\n", timeout=300)
verdict(
    said == "the serial answer\n" and read < 10 * written,
    f"the workers wrote {written >> 20} MiB and read {read >> 20}; {said}{errors[-200:]}",
)
