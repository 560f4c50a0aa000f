"""A write that two nodes saved while the third was down is still there, or an error says otherwise, after both disks are rolled back in place.

No design can see this: the disks hold the same bytes as after an ordinary stop. See "What no design can see" in docs/internals/replication.md.
"""

# Open bug: expected to fail.

from _nodes import client, kill, prepare, roll_back, settle, start, vouch
from rig import Cluster, must, verdict

cluster = Cluster(3)
prepare(cluster, "tarn.create('a', 4, 'int64')[...] = 1")
settle(cluster)
cluster.down()
must("cp", "-a", cluster.dir, "snapshot")
start(cluster, 0, 1)
vouch(cluster)
prepare(cluster, "tarn.open('a')[...] = 2")
kill(cluster, 0, 1)
roll_back(cluster, "snapshot", 0, 1)
cluster.tarn("up", "--dir", cluster.dir)
found = client(cluster, "print(tarn.open('a')[0])", env={"TARN_WAIT": "3"})
verdict(found != "1", f"2 was saved, and a read gives {found}")
