"""A program that is idle while the nodes are replaced one by one never reaches the cluster again.

Promise: "Nodes can be added, drained, replaced and restarted in turn, with no error to any program" (docs/guarantees.md).
What happens: a Python session opens an array and waits. Each node is replaced with `tarn add --replace`. The session's next read
waits 30 s and fails, and so does every later call, though the cluster is healthy and the session's cluster.toml lists the new nodes.
Expected: it reads the value, as a program that starts then does.
How often: every time.
Cause: an idle client hears of no new map, and Cluster::suspect_map (store/client/cluster.cpp) asks only the members of the map that
it has. A node that leaves does not tell its clients, and the file is not read again.
"""

# Open bug: expected to fail.

from _nodes import VALUES, client, prepare
from rig import TARN, Cluster, must, undecided, verdict

cluster = Cluster(3)
prepare(cluster, "tarn.create('a', (10,), 'int64')[3] = 7")
session = cluster.start(
    "/usr/bin/python3",
    "-c",
    VALUES
    + """
a = tarn.open('a')
print(a[3], flush=True)
input()
try: print(a[3])
except tarn.Error as error: print(error)
""",
)
session.stdout.readline()
for node in range(3):
    must(TARN, "add", "--replace", node, env=cluster.env)
if (fresh := client(cluster, "print(tarn.open('a')[3])")) != "7":
    undecided(f"a new program read {fresh}")
found = session.communicate("\n", timeout=100)[0].strip()
verdict(found == "7", f"a new program reads 7, and the idle one: {found}")
