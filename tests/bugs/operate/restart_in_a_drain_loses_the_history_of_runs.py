"""`tarn drain` of the catalog's nodes loses no run if those nodes restart while it is copying the records.

A lease on the one record stands for a long history.
"""

import fcntl
import signal
import threading
import time

from _lab import PYTHON, until
from rig import TARN, Cluster, must, undecided, verdict

signal.signal(signal.SIGIO, signal.SIG_IGN)


def is_kept() -> bool:
    cluster = Cluster()
    source = "import tarn; tarn.create('a', (1 << 20,)).sum()"
    must(PYTHON, "-c", source, env=cluster.env | {"TARN_POLICY": "workers"})
    run = must(TARN, "history", env=cluster.env).splitlines()[1].split()[0]
    for _ in range(3):
        must(TARN, "add", env=cluster.env)
    records = [path.open("r+b") for path in cluster.dir.glob("node-?/history/*")]
    for record in records:
        fcntl.fcntl(record, fcntl.F_SETLEASE, fcntl.F_WRLCK)
    (release := threading.Timer(20, lambda: [record.close() for record in records])).start()
    drain = cluster.start(TARN, "drain", 0, 1, 2)
    time.sleep(3)
    for node in range(3):
        cluster.signal(node, signal.SIGKILL)
    time.sleep(4)
    cluster.up()
    if drain.wait(100):
        undecided(f"the drain failed: {drain.communicate()}")
    release.join()
    kept = until(lambda: run in cluster.tarn("history").stdout, 8)
    cluster.down()
    return kept


kept = is_kept()
verdict(kept, f"whether the run is still listed after a restart in the drain: {kept}")
