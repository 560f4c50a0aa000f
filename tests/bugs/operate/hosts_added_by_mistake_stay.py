"""Hosts that were added to a cluster of one machine, and never started, can be taken away again."""

from _nodes import client, prepare, status
from _shared_cluster import free_ports
from rig import Cluster, undecided, verdict

cluster = Cluster(3)
prepare(cluster, "save('a', 1)")
added = cluster.tarn(
    "add", "--port", free_ports(1), "--host", "127.0.0.2", "127.0.0.3", "127.0.0.4"
)
if added.returncode or cluster.tarn("drain", 5).returncode:
    undecided(f"the hosts were not added, or the first was not drained: {added.stderr}")
alone = cluster.tarn("drain", 4)
both = cluster.tarn("drain", 3, 4)
verdict(
    "tarn drain 3 4" in alone.stderr
    and both.returncode == 0
    and status(cluster)["one_machine"]
    and "127.0.0.2" not in (cluster.dir / "cluster.toml").read_text()
    and client(cluster, "print(check('a', 1))") == "whole",
    f"draining one said {alone.stderr!r}, and draining both {both.stderr!r}",
)
