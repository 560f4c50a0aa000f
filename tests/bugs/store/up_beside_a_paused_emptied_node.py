"""`tarn up` does not succeed while a node that may lack its blocks is paused, though it didn't start that node."""

import signal
import subprocess

from _nodes import lose_disk, prepare, start
from rig import TARN, Cluster, verdict

cluster = Cluster(3)
prepare(cluster, "save('a', 16)")
lose_disk(cluster, 2)
start(cluster, 2)
cluster.signal(2, signal.SIGSTOP)
up = cluster.start(TARN, "up", "--dir", cluster.dir)
try:
    verdict(up.wait(20) != 0, "it succeeded while the emptied node was paused")
except subprocess.TimeoutExpired:
    cluster.signal(2, signal.SIGCONT)
verdict(up.wait(60) == 0, f"once the node went on: {up.stderr.read()}")
