"""After `tarn recover --accept-loss` has taken the catalog back, a new array is all zeros, and holds nothing of another user's."""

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
