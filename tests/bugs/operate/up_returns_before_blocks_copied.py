"""`tarn up` returns only once an emptied node holds its blocks, so disks can be replaced in turn."""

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
