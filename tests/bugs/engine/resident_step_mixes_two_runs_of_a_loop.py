"""A step whose small loops copy what an earlier loop drew saves the same values in both arrays, though a worker is lost."""

import signal

from _bodies import program
from rig import Cluster, signal_each, undecided, verdict

built = program(
    r"""
#include <chrono>
void test(const std::string&) {
  const auto line = Domain<1>(6000).distributed(tarn::Distribution::block, {500});
  const auto drawn = fresh<long>("drawn", line), copied = fresh<long>("copied", line);
  tarn::step([&] {
    tarn::forall(line, [=](Index i) { drawn(i) = std::chrono::steady_clock::now().time_since_epoch().count(); });
    for (int k = -200; k <= 0; ++k) tarn::forall(line, [=](Index i) { copied(i) = drawn(i) + k; });
    std::puts("copied");
    std::getchar();
  });
  std::puts(drawn.get() == copied.get() ? "equal" : "different");
}
"""
)
cluster, seen = Cluster(), {}
for policy in "workers", "program", "adaptive":
    child = cluster.start(built, env={"TARN_POLICY": policy})
    if child.stdout.readline() != "copied\n":
        undecided(str(child.communicate()))
    signal_each(cluster.workers(), signal.SIGKILL)
    seen[policy] = child.communicate("\n")[0].strip()
verdict(set(seen.values()) == {"equal"}, f"the array and its copy are {seen}")
