"""Revoking a key ends its user's workers on all of 70 nodes, though the program has no connection to most of them."""

from _lab import User, until
from rig import SCRATCH, Cluster, children, program, undecided, verdict

busy = program(
    r"""
#include <unistd.h>
#include <tarn/tarn.hpp>
int main() {
  tarn::forall(tarn::Domain{1 << 20}, [](tarn::Index) { sleep(1); });
}
"""
)
cluster = Cluster(70)
if cluster.tarn("user", "key", "ann", "--to", SCRATCH / "ann").returncode:
    undecided("no key was issued")
running = User(SCRATCH / "ann").start(busy)
occupied = lambda: [node for node in range(70) if children(cluster.pid(node))]
if not until(lambda: len(occupied()) == 70, 120):
    undecided(f"only {len(occupied())} nodes got a worker")
revoked = cluster.tarn("user", "revoke", "ann")
until(lambda: not occupied(), 20)
left = occupied()
until(lambda: running.poll() is not None, 60)
verdict(
    revoked.returncode == 0 and not left and running.poll() not in (None, 0),
    f"revoke exited with {revoked.returncode}, workers are left on nodes {left}, and the program's code is {running.poll()}",
)
