"""A program that is idle while all nodes are replaced finds the new ones in its cluster.toml."""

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
