"""Once one disk has been replaced, the next node that restarts still becomes `up`, though nothing is being written."""

import time

from _nodes import is_healthy, kill, lose_disk, prepare, settle
from rig import Cluster, verdict

cluster = Cluster(3)
# Over 2 MiB of entries in each group, so that an emptied node is sent a snapshot.
prepare(
    cluster,
    "a = tarn.create('a', (64, 4096), 'int64', block=(1, 4096))\n"
    "for k in range(500): a[:, :100] = np.arange(100) + k",
)
lose_disk(cluster, 0)
time.sleep(2)
cluster.up()
settle(cluster)
time.sleep(4)  # Node 0 leads its groups again.
kill(cluster, 1)
began = time.monotonic()
again = cluster.tarn("up", "--dir", cluster.dir)
print(cluster.tarn("status").stdout)
verdict(
    again.returncode == 0 and is_healthy(cluster),
    f"`tarn up` exited {again.returncode} after {time.monotonic() - began:.0f} s: {again.stderr[-300:]}",
)
