"""`recover --accept-loss` doesn't resume a group from a replica that it has left behind, while its one good member is down."""

import shutil
import time

from _nodes import (
    accept_arrays,
    client,
    kill,
    prepare,
    replicas,
    set_repair_after,
    start,
    status,
    until,
)
from rig import Cluster, undecided, verdict

COUNT = (
    "print(dict(zip(*map(np.ndarray.tolist, np.unique(tarn.open('a')[:, 0], return_counts=True)))))"
)
cluster = Cluster(4)
set_repair_after(cluster, 2)
prepare(cluster, "tarn.create('a', (48, 64), 'int64', block=(1, 64))[...] = 1")
kill(cluster, 2)  # It stays away, and its replicas are rebuilt on the others.
if not until(
    lambda: all(2 not in nodes for nodes in replicas(cluster).values())
    and status(cluster)["groups_moving"] == 0,
    60,
):
    undecided("no repair")
prepare(cluster, "tarn.open('a')[...] = 2; tarn.create('b', (9,), 'int64')[...] = 2")
time.sleep(1)
kill(cluster, 0, 1, 3)
for node in 0, 1:
    shutil.rmtree(cluster.dir / f"node-{node}")
start(cluster, 0, 1, 2)
time.sleep(2)
done = cluster.tarn("recover", "--yes", "--accept-loss")
print(done.returncode, done.stdout, done.stderr)
start(cluster, 3)
time.sleep(2)
for _ in range(2):
    done = cluster.tarn("recover", "--yes", "--accept-loss")
    print(done.returncode, done.stdout, done.stderr)
print(cluster.tarn("status").stdout)
accept_arrays(cluster)
found, names = client(cluster, COUNT), client(cluster, "print(tarn.names())")
verdict(
    found == "{2: 48}" and "'b'" in names,
    f"node 3 had 48 twos and the array b. A read gave {found}, and the arrays are {names}",
)
