"""After `tarn recover --accept-loss`, a new array of one user's holds another user's private data instead of zeros.

Promise: `create` "makes an array of zeros" (docs/program/arrays.md), and an array "is private" (docs/operate/users.md).
`--accept-loss` is only said to risk "the last saved writes" (docs/operate/commands.md).
What happens: Ann makes and fills an array while node 2, one of the catalog's three, is down. The other two lose their disks, and the
catalog resumes from node 2, which never heard of the array. The groups on other nodes still hold its blocks. The next array that
anybody creates gets the same ID, so Bob's new array is full of Ann's values, and no error says so.
Expected: Bob's array is all zeros.
How often: every time.
Cause: Directory::create (store/catalog/directory.cpp) counts IDs from last_id_, which goes back with the catalog, and data groups
know an array by that number alone. Users' numbers, key generations and the map's version go back in the same way.
"""

# Open bug: expected to fail.

from _nodes import client, kill, lose_disk, prepare, replicas, start, status, until
from rig import SCRATCH, TARN, Cluster, must, undecided, verdict

cluster = Cluster(6)
if replicas(cluster)["catalog"] != {0, 1, 2}:
    undecided("the catalog is not on nodes 0 to 2")
users = {}
for user in ("ann", "bob"):
    must(TARN, "user", "key", user, "--to", SCRATCH / user, env=cluster.env)
    users[user] = {"TARN_CLUSTER": str(SCRATCH / user / "cluster.toml")}
must("sleep", 1)

kill(cluster, 2)
prepare(cluster, "save('secret', 16)", env=users["ann"])
lose_disk(cluster, 0, 1)
start(cluster, 0, 1, 2)
if not until(
    lambda: cluster.tarn("recover", "--yes", "--accept-loss") and status(cluster)["serving"], 50, 1
):
    undecided("the cluster did not resume")

found = client(
    cluster,
    """
got = tarn.create('fresh', (16 << 17,), 'int64')[...]
print(np.count_nonzero(got), (got == values(16)).sum(), got.size)
""",
    env=users["bob"],
)
if not found[:1].isdigit():
    verdict(False, f"Bob can't use a new array: {found}")
others, anns, size = map(int, found.split())
verdict(
    others == 0,
    f"of the {size} elements of Bob's new array {others} are not 0, and {anns} are the values of Ann's private array",
)
