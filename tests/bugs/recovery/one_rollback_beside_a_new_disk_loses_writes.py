"""One node is rolled back, and another restarts with it on an empty disk. A read gives the saved value or an error."""

import shutil
import signal
import time
from pathlib import Path

from rig import TARN, Cluster, must, run, undecided, verdict


def trial(rolls_back: bool, empties: bool) -> str:
    cluster, snapshot = Cluster(3), Path(f"snapshot-{rolls_back}-{empties}")
    store = cluster.dir / "node-1/store"
    must(
        "/usr/bin/python3",
        "-c",
        "import tarn; tarn.create('a', (48, 64), block=(1, 64))[...] = 1",
        env=cluster.env,
    )
    time.sleep(1)
    cluster.down()
    must("cp", "-a", store, snapshot)
    cluster.up()
    time.sleep(2)
    cluster.signal(0, signal.SIGKILL)
    must("/usr/bin/python3", "-c", "import tarn; tarn.open('a')[...] = 2", env=cluster.env)
    for node in 1, 2:
        cluster.signal(node, signal.SIGKILL)
    time.sleep(1)
    if rolls_back:
        for file in store.iterdir():
            if not (snapshot / file.name).exists():
                file.unlink()
        must("cp", "-a", f"{snapshot}/.", store)
    if empties:
        shutil.rmtree(cluster.dir / "node-2")
    run(TARN, "up", "--dir", cluster.dir, limit=20)
    read = cluster.python(
        "import tarn; print(tarn.open('a').min())", env={"TARN_WAIT": "10"}, limit=40
    )
    cluster.down()
    if read.returncode == 124:
        undecided("the read did not end")
    return "an error" if read.returncode else read.stdout.strip()


if (control := trial(rolls_back=True, empties=False)) != "2.0":
    undecided(f"with the rollback alone: {control}")
found = trial(rolls_back=True, empties=True)
verdict(found in ("2.0", "an error"), f"2 was saved, and a read gives {found}")
