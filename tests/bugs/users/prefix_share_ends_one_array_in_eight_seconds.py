"""`tarn share PREFIX/ bob --stop` ends all the shares at once, even while a group has no majority."""

import itertools
import json
import time

from _shared_cluster import Shared
from rig import TARN, must, undecided, verdict

cluster = Shared(6)
ann, bob = cluster.user("ann"), cluster.user("bob")
must(
    "/usr/bin/python3",
    "-c",
    "import tarn\nfor k in range(8): tarn.create(f'p/{k}', (8,))[...] = 1",
    env=cluster.env | ann,
)
WRITE = """
import tarn
written = []
for name in tarn.names('p/'):
    try:
        tarn.open(name)[0] = 99
        written.append(name)
    except tarn.Error:
        pass
print(len(tarn.names('p/')), len(written))
"""


def left_after_stopping(fault):
    """How many arrays Bob still has, and can write, once the command has ended or has had 20 s."""
    must(TARN, "share", "p/", "bob", "--write", env=cluster.env | ann)
    fault()
    command = cluster.start(TARN, "share", "p/", "bob", "--stop", env=ann)
    end = time.monotonic() + 20
    while command.poll() is None and time.monotonic() < end:
        time.sleep(0.2)
    return must("/usr/bin/python3", "-c", WRITE, env=cluster.env | bob | {"TARN_WAIT": "2"}).split()


def stop_one_groups_majority():
    groups = json.loads(cluster.tarn("status", "--json").stdout)["groups"]
    homes = {group["id"]: {replica["node"] for replica in group["replicas"]} for group in groups}
    for pair in map(set, itertools.combinations(range(6), 2)):
        stopped = [group for group, nodes in homes.items() if pair <= nodes]
        if stopped and "catalog" not in stopped and 0 not in stopped:
            for node in pair:
                cluster.stop_node(node, 9)
            return time.sleep(3)
    undecided("no two nodes stop a group and spare the catalog")


if left_after_stopping(lambda: None) != ["0", "0"]:
    undecided("the control failed")
shared, written = left_after_stopping(stop_one_groups_majority)
verdict(
    shared == "0",
    f"20 s after the command began, {shared} of 8 arrays were still shared, and Bob wrote {written} of them",
)
