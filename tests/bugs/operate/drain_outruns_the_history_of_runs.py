"""`tarn drain` of all the catalog's nodes loses no run, even if the records take longer to copy than the replicas.

A long history does that. Here the one record can't be opened for 8 s, as on a slow disk.
"""


import fcntl
import signal
import threading

from _lab import PYTHON, until
from rig import TARN, Cluster, must, verdict

cluster = Cluster()
source = "import tarn; tarn.create('a', (1 << 20,)).sum()"
must(PYTHON, "-c", source, env=cluster.env | {"TARN_POLICY": "workers"})
run = must(TARN, "history", env=cluster.env).splitlines()[1].split()[0]
for _ in range(3):
    must(TARN, "add", env=cluster.env)
signal.signal(signal.SIGIO, signal.SIG_IGN)
records = [path.open("r+b") for path in cluster.dir.glob("node-?/history/*")]
for record in records:
    fcntl.fcntl(record, fcntl.F_SETLEASE, fcntl.F_WRLCK)
(release := threading.Timer(8, lambda: [record.close() for record in records])).start()
must(TARN, "drain", 0, 1, 2, env=cluster.env)
release.join()
is_kept = until(lambda: run in cluster.tarn("history").stdout, 3)
verdict(is_kept, f"whether run {run} is still listed: {is_kept}")
