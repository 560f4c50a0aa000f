"""`tarn up` does not return while programs could still take the map of a node that a restore has left out.

The restored nodes have moved to another address, and don't know of that node.
"""

from _nodes import client, is_running, kill, prepare, put_back, settle, status, until
from rig import TARN, Cluster, must, undecided, verdict


def moved(text: str) -> str:
    return text.replace('host = "127.0.0.1"', 'host = "127.0.0.2"', 3)


cluster = Cluster(3)
file = cluster.dir / "cluster.toml"
cluster.down()
must("cp", "-a", cluster.dir, "backup")
first = file.read_text()
cluster.up()
must(TARN, "add", env=cluster.env)
if not until(lambda: status(cluster)["nodes"][3].get("replicas", 0) > 0, 60):
    undecided("no replica moved to the new node")
settle(cluster)
later = file.read_text()
forgotten = cluster.pid(3)
kill(cluster, 0, 1, 2)
put_back(cluster, "backup", 0, 1, 2)
file.write_text(moved(first))
must(TARN, "up", "--dir", cluster.dir, "--only", 0, 1, 2)
settle(cluster)
file.write_text(moved(later))

if is_running(forgotten):
    verdict(False, "node 3 of the old cluster still runs")
cluster.up()
prepare(cluster, "save('a', 2)")
members = [node["id"] for node in status(cluster)["nodes"]]
found = client(cluster, "print(check('a', 2))")
verdict(members == [0, 1, 2] and found == "whole", f"the members are {members}; {found}")
