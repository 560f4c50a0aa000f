"""`tarn backup` waits out an outage for as long as TARN_WAIT says."""

import signal
import time

from rig import TARN, Cluster, must, undecided, verdict

cluster = Cluster(3)
must(
    "/usr/bin/python3", "-c", "import tarn\ntarn.create('rain', (96, 64))[...] = 5", env=cluster.env
)
for node in range(3):
    cluster.signal(node, signal.SIGKILL)
time.sleep(0.3)
stats, backup = (
    cluster.start(TARN, *words, env={"TARN_WAIT": "600"})
    for words in (("stats", "rain"), ("backup", "backups"))
)
time.sleep(2)
cluster.up()
if stats.wait(60):
    undecided("tarn stats failed too")
said = "".join(backup.communicate(timeout=60))
verdict(backup.returncode == 0, said)
