"""`tarn backup` fails at once in an outage of two seconds, whatever TARN_WAIT says.

Promise: docs/guarantees.md 5, "Without a majority, operations wait and then fail. TARN_WAIT sets how long they wait."
What happens: all nodes are down for 2 s. With TARN_WAIT=600, `tarn stats` waits and succeeds, but the night's backup
fails at once with "cannot reach the cluster".
Expected: the backup waits, and succeeds.
How often: always (3 of 3).
Cause (read): StoreConnection::open, in cli/store_connection.cpp, tries once. Only caller/library/runtime.cpp reads TARN_WAIT.
"""

# Open bug: expected to fail.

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
