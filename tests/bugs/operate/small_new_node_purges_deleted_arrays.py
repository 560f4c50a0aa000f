"""Replicas that are offered to a new node which is too small for any of them cost no deleted array."""

from _nodes import free_ports, prepare, settle, status, until
from rig import TARN, Cluster, must, undecided, verdict

cluster = Cluster(3, "--threads", 1, "--memory", "256M", "--disk", "1G")
prepare(cluster, "save('a', 96); save('thesis', 1, 3); tarn.remove('thesis')")
settle(cluster)
port, folder = next(free_ports()), cluster.dir / "node-3"
must(TARN, "add", "--host", "127.0.0.1", "--port", port, "--replace", 0, env=cluster.env)
cluster.start(TARN, "node", "--id", 3, "--dir", folder, "--disk", "10M", "--log", f"{folder}.log")
if not until(lambda: status(cluster)["nodes"][3].get("bytes_held", 0) >= 9 << 20, 30):
    undecided(f"the new node did not fill: {status(cluster)['nodes'][3]}")
is_gone = until(lambda: "thesis" not in cluster.tarn("ls", "--deleted").stdout, 7, 0.5)
verdict(not is_gone, f"the deleted array is gone: {is_gone}")
