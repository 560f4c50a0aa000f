"""A backup that is unpacked over the stopped cluster's folder gives the backup's arrays, or is refused with its cause.

CLEAN=1 deletes the folder first.
"""

import os
import shutil

from _nodes import client, prepare
from rig import TARN, Cluster, must, run, verdict

cluster = Cluster(3)
prepare(cluster, "save('a', 8, 1); tarn.create('n', (4,), 'int64')[0] = 1")
cluster.down()
must("tar", "cf", "backup.tar", "-C", cluster.dir.parent, "cluster")
cluster.up()
prepare(
    cluster,
    f"""
import threading
tarn.open('a')[...] = values(8, 2)
n = tarn.open('n')
threads = [threading.Thread(target=lambda: [n.fetch_add((0,), 1) for _ in range({os.environ.get("ADDS", 24000)} // 4)]) for _ in range(4)]
[t.start() for t in threads]; [t.join() for t in threads]
""",
)
cluster.down()
if os.environ.get("CLEAN"):
    shutil.rmtree(cluster.dir)
must("tar", "xf", "backup.tar", "-C", cluster.dir.parent)
up = run(TARN, "up", "--dir", cluster.dir)
if up.returncode and "copied over" in up.stderr:
    verdict(True, "the mixed store was refused, with its cause")
got = client(cluster, "print(tarn.open('n')[0], check('a', 8, 1))", limit=200)
verdict(
    got == "1 whole",
    f"up exited {up.returncode}; the backup has '1 whole', and the cluster gives '{got}'",
)
