"""After `tarn recover --accept-loss` has shortened an array, a handle from before can't write beyond its length."""

from _nodes import accept_arrays, kill, lose_disk, prepare, start, status, until
from rig import Cluster, undecided, verdict

WRITER = """
import numpy as np, tarn
tarn.open('series').append(np.zeros((12, 8)))
series = tarn.open('series')
print('extended', flush=True); input()
try:
    series[...] = 5
    print('12 rows were saved, and the length is', tarn.open('series').shape[0])
except tarn.Error as error:
    print('error:', error)
"""
cluster = Cluster(6)
prepare(cluster, "tarn.create('series', (0, 8), growing=True); import time; time.sleep(1)")
kill(cluster, 2)
writer = cluster.start("/usr/bin/python3", "-c", WRITER)
writer.stdout.readline()
lose_disk(cluster, 0, 1)
start(cluster, 0, 1, 2)
if not until(
    lambda: cluster.tarn("recover", "--yes", "--accept-loss") and status(cluster)["serving"], 50, 1
):
    undecided("the cluster did not resume")
accept_arrays(cluster)
said = "".join(writer.communicate("\n")).strip()
verdict(said.startswith("error:") or said.endswith("is 12"), said)
