"""A store that has lost only its empty `founding.*` file is taken for another founding's, and a restarted cluster waits for it.

Promise: a write "survives the loss of any one machine or disk" (docs/guarantees.md). 0.2.0 needed none of a node's empty files.
What happens: node 0's empty files are deleted while the cluster is down, as by `find -empty -delete`. The node marks its store as one
from before there were marks, and is `failing` for good. No group serves until the operator recovers or empties it.
Cause: Founding::start (store/server/founding.cpp) gives the identity 1 to any store with data and no mark, whatever its log's version.
"""

# Open bug: expected to fail.

from _nodes import prepare, start, status, until
from rig import Cluster, must, verdict

cluster = Cluster(3)
prepare(cluster, "save('a', 2)")
cluster.down()
must("find", cluster.dir / "node-0", "-type", "f", "-empty", "-delete")
start(cluster, 0, 1, 2)
serves = until(lambda: status(cluster)["serving"], 15)
verdict(serves, f"the nodes are {[node['state'] for node in status(cluster)['nodes']]}")
