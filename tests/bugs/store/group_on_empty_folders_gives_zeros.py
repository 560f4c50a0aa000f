"""If a group's three nodes start on empty folders, each read gives the saved value or an error."""

from _nodes import client, kill, prepare, replicas, settle, status, until
from rig import Cluster, undecided, verdict

cluster = Cluster(6)
rack = {3, 4, 5}
if rack not in replicas(cluster).values() or replicas(cluster)["catalog"] & rack:
    undecided("the groups are not placed as this case expects")
prepare(cluster, "save('a', 24)")
settle(cluster)

kill(cluster, *rack)
for node in rack:
    (cluster.dir / f"node-{node}").rename(cluster.dir / f"unmounted-{node}")
cluster.tarn("up", "--dir", cluster.dir, "--only", *rack)
until(
    lambda: any(
        g["leader"] in rack and {r["node"] for r in g["replicas"]} == rack
        for g in status(cluster)["groups"]
    ),
    10,
)

found = client(
    cluster,
    """
import os, threading, time
a, saved, got = tarn.open('a'), values(24), {}
def read(i):
    try: got[i] = a[i]
    except tarn.Error: pass
for i in range(0, saved.size, saved.size // 48): threading.Thread(target=read, args=(i,), daemon=True).start()
time.sleep(8)
print(sum(v == saved[i] for i, v in got.items()), sum(v != saved[i] for i, v in got.items()), sum(v == 0 for v in got.values()), flush=True)
os._exit(0)
""",
)
right, wrong, zeros = map(int, found.split())
if right == 0:
    undecided("no read was answered")
verdict(
    wrong == 0,
    f"of 48 reads of saved elements, {right} were right and {wrong} were wrong with no error ({zeros} gave 0). The rest waited",
)
