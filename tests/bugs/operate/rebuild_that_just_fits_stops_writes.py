"""One lost node stops no write, and purges no deleted array, if its rebuild would only just fit."""

import time

from _nodes import client, kill, prepare, set_repair_after
from rig import Cluster, undecided, verdict

cluster = Cluster(4, "--threads", 1, "--memory", "256M", "--disk", "100M")
set_repair_after(cluster, 10)
prepare(cluster, "save('a', 50); save('b', 48, 2); save('thesis', 1, 3); tarn.remove('thesis')")


def harm(name: str, after: float, then: float = 0) -> list[str]:
    time.sleep(after)
    write = client(cluster, f"save('{name}', 2); print('saved')")
    time.sleep(then)
    kept = "thesis" in cluster.tarn("ls", "--deleted").stdout
    return ["the deleted array is gone"] * (not kept) + [write[:110]] * (write != "saved")


kill(cluster, 0)
if control := harm("before", 1):
    undecided(f"before the rebuild: {control}")
found = harm("after", 24, then=5)
verdict(not found, f"with one node down: {found}")
