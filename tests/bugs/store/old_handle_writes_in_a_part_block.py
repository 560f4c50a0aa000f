"""After a restore, a handle from before writes beyond an array's length, if that now ends inside a block.

Promise: docs/guarantees.md, an acknowledged write is saved.
Cause: writes are checked against the length by block. A commit would have to say how long its handles are.
"""

# Open bug: expected to fail.

import shutil

from _nodes import prepare
from rig import Cluster, must, verdict

WRITER = """
import numpy as np, tarn
tarn.open('series').append(np.zeros((4, 8)))
series = tarn.open('series')
print('extended', flush=True); input()
try:
    series[3, 0] = 5
    print('row 3 was saved, and the length is', tarn.open('series').shape[0])
except tarn.Error as error:
    print('error:', error)
"""
cluster = Cluster(3)
prepare(cluster, "tarn.create('series', (0, 8), block=(4, 8))")
cluster.down()
must("cp", "-a", cluster.dir, "backup")
cluster.up()
writer = cluster.start("/usr/bin/python3", "-c", WRITER)
writer.stdout.readline()
cluster.down()
for node in range(3):
    shutil.rmtree(cluster.dir / f"node-{node}")
    must("cp", "-a", f"backup/node-{node}", cluster.dir)
cluster.up()
prepare(cluster, "tarn.open('series').append(np.zeros((2, 8)))")
said = "".join(writer.communicate("\n")).strip()
verdict(said.startswith("error:"), said)
