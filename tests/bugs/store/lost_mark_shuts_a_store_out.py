"""A node that has lost its empty files, as by `find -empty -delete`, takes part as before."""

from _nodes import is_healthy, prepare, start, status, until
from rig import Cluster, must, verdict

cluster = Cluster(3)
prepare(cluster, "save('a', 2)")
cluster.down()
must("find", cluster.dir / "node-0", "-type", "f", "-empty", "-delete")
start(cluster, 0, 1, 2)
serves = until(lambda: is_healthy(cluster), 15)
verdict(serves, f"the nodes are {[node['state'] for node in status(cluster)['nodes']]}")
