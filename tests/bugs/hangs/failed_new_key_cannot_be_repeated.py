"""A `tarn user key` that could not confirm the old key's end succeeds when it is repeated."""

import json
import signal

from _shared_cluster import Shared
from rig import undecided, verdict

cluster = Shared(6)
cluster.user("ann")
if cluster.tarn("user", "key", "ann", "--to", "control").returncode:
    undecided("a key can't be replaced on a whole cluster")
groups = {
    g["id"]: {r["node"] for r in g["replicas"]}
    for g in json.loads(cluster.tarn("status", "--json").stdout)["groups"]
}
paused = next(
    sorted(nodes - groups["catalog"])[:2]
    for nodes in groups.values()
    if len(nodes - groups["catalog"]) >= 2
)
for node in paused:
    cluster.nodes[node].send_signal(signal.SIGSTOP)
first = cluster.tarn("user", "key", "ann", "--to", "for-ann")
for node in paused:
    cluster.nodes[node].send_signal(signal.SIGCONT)
print(first.stdout + first.stderr)
if first.returncode == 0:
    undecided("the command did not fail while a group was down")
cluster.wait()
again = [cluster.tarn("user", "key", "ann", "--to", "for-ann") for _ in range(3)]
verdict(
    any(one.returncode == 0 for one in again),
    f"three repeats exited {[one.returncode for one in again]}: {again[0].stderr or again[0].stdout}",
)
