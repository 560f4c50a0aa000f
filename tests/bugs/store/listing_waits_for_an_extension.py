"""`tarn ls` lists the arrays while a group that was committing an extension has no majority."""

import signal
import time

from _nodes import replicas
from rig import Cluster, undecided, verdict

APPENDER = """
import sys, numpy as np, tarn
series = tarn.create(sys.argv[1], (0, 8), growing=True)
print(flush=True)
while True:
    series = series.append(np.ones((1, 8)))
"""

cluster = Cluster(5)
groups = replicas(cluster)
pair = set(range(5)) - groups.pop("catalog")
if not any(pair <= nodes for nodes in groups.values()):
    undecided("no group has both nodes that the catalog lacks")
for appender in [cluster.start("/usr/bin/python3", "-c", APPENDER, f"s{k}") for k in range(4)]:
    appender.stdout.readline()

for _ in range(8):
    time.sleep(1)
    for node in pair:
        cluster.signal(node, signal.SIGSTOP)
    time.sleep(0.3)
    done = cluster.tarn("ls", limit=12)
    for node in pair:
        cluster.signal(node, signal.SIGCONT)
    if done.returncode:
        verdict(False, f"with nodes {pair} paused, tarn ls said: {done.stderr}")
verdict(True, "it listed the arrays each time")
