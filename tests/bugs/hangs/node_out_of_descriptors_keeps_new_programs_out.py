"""A node that is out of descriptors hands its groups over, so new programs run. `tarn status` says why."""

import resource
import time

from rig import Cluster, undecided, verdict

cluster = Cluster(3)
if cluster.python("import tarn\ntarn.create('a', (96, 64), block=(1, 64))[...] = 1").returncode:
    undecided("the array could not be made")
resource.prlimit(cluster.pid(0), resource.RLIMIT_NOFILE, (8, 8))
noticed_by = time.monotonic() + 4  # On one machine, a node looks at its descriptors every 2.5 s.
done = cluster.python("import tarn\na = tarn.open('a')\na[...] = 2\nprint(int(a.sum()))")
time.sleep(max(0, noticed_by - time.monotonic()))
status = cluster.tarn("status").stdout
verdict(
    done.stdout == "12288\n" and "Node 0 has run out of file descriptors" in status,
    f"{done.stdout} {done.stderr[-200:]} {status[-300:]}",
)
