"""A rebuild that can't fit leaves the other nodes their room for writes, and the deleted arrays."""

import time

from _nodes import client, kill, prepare, set_repair_after, start
from rig import Cluster, undecided, verdict

cluster = Cluster(4, "--threads", 1, "--memory", "256M", "--disk", "100M")
set_repair_after(cluster, 20)
prepare(cluster, "save('a', 54); save('b', 54, 2); save('thesis', 1, 3); tarn.remove('thesis')")


def harm(name: str, after: float) -> list[str]:
    time.sleep(after)
    write = client(cluster, f"save('{name}', 1); print('saved')")
    kept = "thesis" in cluster.tarn("ls", "--deleted").stdout
    return ["the deleted array is gone"] * (not kept) + [write[:110]] * (write != "saved")


kill(cluster, 0)
if control := harm("before", 5):
    undecided(f"before the rebuild: {control}")
found = harm("after", 35)
start(cluster, 0)
print("once the node is back:", harm("back", 15))
verdict(not found, f"with one node down: {found}")
