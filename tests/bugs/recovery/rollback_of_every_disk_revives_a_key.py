"""A revoked key reads nothing after every disk is rolled back in place, though nobody adopts the folders.

No design can see this: the disks hold the same bytes as after an ordinary stop. See "What no design can see" in docs/internals/replication.md.
"""

# Open bug: expected to fail.

from _nodes import client, prepare, roll_back
from rig import SCRATCH, TARN, Cluster, must, verdict

cluster = Cluster(3)
must(TARN, "user", "key", "ann", "--to", "ann", env=cluster.env)
ann = {"TARN_CLUSTER": str(SCRATCH / "ann/cluster.toml")}
prepare(cluster, "tarn.create('private', 3, 'int64')[...] = 7", env=ann)
cluster.down()
must("cp", "-a", cluster.dir, "snapshot")
cluster.up()
must(TARN, "user", "revoke", "ann", env=cluster.env)
cluster.down()
roll_back(cluster, "snapshot", 0, 1, 2)
cluster.tarn("up", "--dir", cluster.dir)
found = client(cluster, "print(tarn.open('private')[0])", env=ann)
verdict(found != "7", f"the revoked key reads {found}")
