"""After `tarn recover --accept-loss` has given blocks up, a program that ran through it reads what all others read.

FRESH=1 leaves the trigger out: the program's workers are killed after the recovery.
"""

import atexit
import os
import signal
import subprocess

from _nodes import accept_arrays, client, is_healthy, kill, lose_disk, start, status, until
from rig import TARN, Cluster, program, undecided, verdict

looper = program(
    r"""
#include <tarn/tarn.hpp>
#include <cstdio>
int main() {
  using tarn::Index;
  const auto a = tarn::create<long>("a", tarn::Domain(1 << 20).distributed(tarn::Distribution::block_cyclic, {1 << 15}));
  tarn::forall(a.domain(), [=](Index i) { a(i) = tarn::Random(1, i)() | 1; });
  std::puts("filled"), std::fflush(stdout);
  while (std::getchar() != EOF) try {
    const long by_loop = tarn::reduce(a.domain(), tarn::sum, [=](Index i) { return long(a(i) != 0); });
    long by_element = 0;
    for (Index i = 0; i < 1 << 20; i += 1 << 15) by_element += long(a(i) != 0) << 15;
    std::printf("%ld %ld\n", by_loop, by_element), std::fflush(stdout);
  } catch (const tarn::Error& e) { std::printf("error %s\n", e.what()), std::fflush(stdout); }
}
"""
)
cluster = Cluster(3)
kill(cluster, 2)
small = subprocess.Popen(
    [
        TARN,
        "node",
        "--cluster",
        cluster.dir / "cluster.toml",
        "--id",
        "2",
        "--dir",
        cluster.dir / "node-2",
        "--disk",
        "100K",
        "--one-user",
    ],
    stderr=subprocess.DEVNULL,
)
atexit.register(small.kill)
if not until(lambda: is_healthy(cluster) and status(cluster)["nodes"][2].get("leads"), 30):
    undecided("node 2 leads nothing")
child = cluster.start(looper)


def counts() -> list[str]:
    child.stdin.write("\n")
    child.stdin.flush()
    return child.stdout.readline().split()


if child.stdout.readline() != "filled\n" or counts() != [str(1 << 20)] * 2:
    undecided("the array was not filled")
lose_disk(cluster, 0, 1)
start(cluster, 0, 1)
if not until(
    lambda: cluster.tarn("recover", "--yes", "--accept-loss") and status(cluster)["serving"],
    50,
    1,
):
    undecided("the cluster did not resume")
accept_arrays(cluster)
if "FRESH" in os.environ:
    for worker in status(cluster)["nodes"][2]["workers"]:
        os.kill(worker["pid"], signal.SIGKILL)
until(lambda: False, 3)
seen = [counts(), counts()]
others = client(cluster, "print(np.count_nonzero(tarn.open('a')[...]))")
verdict(
    all("no replica of group" in said for said in [others, *map(" ".join, seen)]),
    f"a new program finds: {others}; the old one's loop and single reads find {seen}",
)
