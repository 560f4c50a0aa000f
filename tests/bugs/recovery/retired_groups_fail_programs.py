"""In a cluster that has grown, appends and removals work while every block and the catalog have a majority."""

import itertools
import time

from _nodes import client, free_ports, is_healthy, kill, prepare, status, until
from rig import SCRATCH, TARN, Cluster, must, undecided, verdict

FIRST, ALL = 4, 16
cluster = Cluster(FIRST)
prepare(cluster, "save('rain', 8)")
added, ports = {}, free_ports()


def run_added(node: int) -> None:
    added[node] = cluster.start(
        TARN, "node", "--id", node, "--dir", SCRATCH / str(node), "--log", SCRATCH / f"{node}.log"
    )


def is_at_rest() -> bool:
    return (
        all(is_healthy(cluster) and not time.sleep(0.5) for _ in range(6))
        and status(cluster)["groups_retired"] > 0
    )


for _ in range(FIRST, ALL):
    must(TARN, "add", "--host", "127.0.0.1", "--port", next(ports), env=cluster.env)
for node in range(FIRST, ALL):
    run_added(node)
if not until(is_at_rest, 90):
    undecided("the cluster did not come to rest")

now = status(cluster)
retired, needed = [], []
for group in now["groups"]:
    has_split = group["id"] != "catalog" and group["id"] < now["groups_retired"]
    (retired if has_split else needed).append({replica["node"] for replica in group["replicas"]})
spare = [
    pair
    for pair in itertools.combinations(range(ALL), 2)
    if all(2 * len(nodes - set(pair)) > len(nodes) for nodes in needed)
]
harmless = next(pair for pair in spare if min(pair) >= FIRST)
pair = next((pair for pair in spare if any(set(pair) <= nodes for nodes in retired)), None)

WORK = """
def attempt(call):
    try: call()
    except tarn.Error as error: return f"{type(error).__name__}: {error}"
names = [f"{PREFIX}{k}" for k in range(12)]
arrays = [tarn.create(name, (0, 8), growing=True) for name in names]
read = check("rain", 8)
appends = next(filter(None, (attempt(lambda: a.append(np.ones((1, 8)))) for a in arrays)), None)
removal = attempt(lambda: tarn.remove(names[0]))
print("fine" if read == "whole" and not appends and not removal else f"a read is {read}. An append: {str(appends)[:100]}. A removal: {removal}")
"""
for node in harmless:
    added[node].kill()
if (said := client(cluster, f"PREFIX = 'a'{WORK}", env={"TARN_WAIT": "10"})) != "fine":
    undecided(f"the control failed: {said}")
if pair is None:
    verdict(True, "no two nodes can stop a retired group without stopping a block or the catalog")
for node in harmless:
    added[node].wait()
    run_added(node)
if not until(lambda: is_healthy(cluster), 30):
    undecided("the nodes did not return")
kill(cluster, *pair)
time.sleep(3)
stopped = [group["id"] for group in status(cluster)["groups"] if group["leader"] is None]
if any(group == "catalog" or group >= now["groups_retired"] for group in stopped):
    undecided(f"groups {stopped} have stopped")
said = client(cluster, f"PREFIX = 'b'{WORK}", env={"TARN_WAIT": "10"})
verdict(said == "fine", f"without nodes {pair}, {said}")
