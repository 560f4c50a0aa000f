"""Replacing the nodes' disks one at a time, as the manual allows, loses the data: "caught up" is said before any block is copied.

Promise: "a node with an empty, old or damaged disk catches up by itself. One of a block's three at a time" (docs/guarantees.md); `tarn up`
restarts a node whose folder was emptied, and "returns once every group serves and the nodes that it started have caught up"; the
state `up` means that "its replicas have caught up" (docs/operate/commands.md).
What happens: for each node in turn, the operator stops it, empties its folder, and waits for `tarn up`. That returns in under a second,
with the node holding 0 bytes. `tarn status` calls it `up` and says "All 7 groups serve, with all their replicas", beside a note of
"blocks to copy". Copying begins 2 s later, at 128 MiB/s, so for the lab's data the gap is half an hour. After the third node the array is
gone; status still says the same, and reads hang, or fail with "this replica no longer has the old version".
Expected: `tarn up` returns, and a node is `up`, only once it holds its blocks. The control also waits for blobs_missing to be 0.
How often: always.
Cause: src/cli/startup.cpp, check_serving, and src/cli/status.cpp, state_of and print_groups, look at Raft's roles and not at blobs.missing.
"""

# Open bug: expected to fail.

import json
import shutil
import signal
import time

from rig import Cluster, undecided, verdict

VALUES = "import numpy, tarn; values = numpy.random.default_rng(1).random((6000, 4000)); "


def trial(is_careful: bool) -> tuple[str, int]:
    cluster = Cluster(3, "--threads", 1, "--memory", "512M")
    missing = lambda: sum(
        node["blobs_missing"]
        for node in json.loads(cluster.tarn("status", "--json").stdout)["nodes"]
    )
    if cluster.python(VALUES + "tarn.create('results', values.shape)[...] = values").returncode:
        undecided("could not write the array")
    time.sleep(2)
    most_missing = 0
    for node in range(3):
        cluster.signal(node, signal.SIGKILL)
        time.sleep(0.1)
        shutil.rmtree(cluster.dir / f"node-{node}")
        cluster.up()
        while is_careful and missing():
            time.sleep(0.3)
        most_missing = max(most_missing, missing())
    time.sleep(4)
    done = cluster.python(VALUES + "print((tarn.open('results')[...] == values).all())", limit=45)
    cluster.down()
    shutil.rmtree(cluster.dir)
    return (done.stdout + done.stderr).strip().splitlines()[-1], most_missing


if (control := trial(True)) != ("True", 0):
    undecided(f"the control gave: {control}")
found, missing = trial(False)
verdict(
    (found, missing) == control,
    f"`tarn up` returned with up to {missing} blocks missing, and after three disks were replaced in turn, comparing the array gave: {found}",
)
