"""`tarn up` no longer notices that running nodes refuse it, once a node that it started has let it in.

Promise: "If a node refuses `tarn up`, as one of another version does, the command stops the nodes that it started"
(docs/operate/commands.md).
What happens: one node is down, and the other two refuse the command. They do so here for their key, and in an upgrade for their
version. The command waits 30 s, says only that groups wait for those two, and leaves its node running.
Cause: Peers::dial (net/peers.cpp) turns a refusal into kUnreachable once any node has admitted this end, and Startup
(cli/startup.cpp) looks for kDenied.
"""

# Open bug: expected to fail.

import shutil
import sys

from rig import HERE, Cluster, verdict

sys.path.append(str(HERE.parent / "store"))
from _nodes import is_running, kill

cluster = Cluster(3)
kill(cluster, 1)
other = Cluster(3)
other.down()
for key in "node.key", "client.key":
    shutil.copy(other.dir / key, cluster.dir / key)
up = cluster.tarn("up", "--dir", cluster.dir, limit=20)
stays = (cluster.dir / "node-1.pid").exists() and is_running(cluster.pid(1))
verdict(
    "wrong key" in up.stderr and not stays,
    f"node 1 {'still runs' if stays else 'was stopped'}, and tarn up said: {up.stderr}",
)
