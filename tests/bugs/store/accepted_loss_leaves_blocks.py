"""After `tarn recover --accept-loss` has shortened an array, the new part of its next extension holds zeros."""

from _nodes import accept_arrays, kill, lose_disk, prepare, replicas, start, status, until
from rig import Cluster, program, undecided, verdict

extender = program(
    r"""
#include <tarn/tarn.hpp>
#include <cstdio>
int main() {
  const auto longer = tarn::extend<double, 2>("series", 12, [](const auto&, tarn::Index) {});
  double total = 0;
  for (const double value : longer.get()) total += value;
  std::printf("%ld %g", long(longer.domain().extent(0)), total);
}
"""
)
cluster = Cluster(6)
if replicas(cluster)["catalog"] != {0, 1, 2}:
    undecided("the catalog is not on nodes 0 to 2")
prepare(cluster, "tarn.create('series', (0, 8), growing=True); import time; time.sleep(1)")
kill(cluster, 2)
prepare(cluster, "tarn.open('series').append(np.ones((12, 8)))")
lose_disk(cluster, 0, 1)
start(cluster, 0, 1, 2)
if not until(
    lambda: cluster.tarn("recover", "--yes", "--accept-loss") and status(cluster)["serving"], 50, 1
):
    undecided("the cluster did not resume")
accept_arrays(cluster)
done = cluster.run(extender, limit=30)
if not done.stdout.startswith("12 "):
    undecided(f"the extension gave {done.stdout + done.stderr}")
verdict(done.stdout == "12 0", f"the new part's sum is {done.stdout.split()[1]}")
