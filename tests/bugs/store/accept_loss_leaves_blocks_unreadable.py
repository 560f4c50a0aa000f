"""After `tarn recover --accept-loss`, each element has its old value or its new one."""

from _nodes import applied, client, kill, lose_disk, prepare, settle, start, status, until
from rig import Cluster, must, undecided, verdict

cluster = Cluster(3)
prepare(cluster, "save('a', 64)")
settle(cluster)
kill(cluster, 2)
prepare(cluster, "tarn.open('a')[...] = values(64, 2)")
start(cluster, 2)
if not until(
    lambda: all(len(of) == 3 and len(set(of.values())) == 1 for of in applied(cluster).values()),
    30,
    0.05,
):
    undecided("node 2 did not get the log")
lose_disk(cluster, 0, 1)
must("sleep", 5)
start(cluster, 0, 1)
if not until(
    lambda: cluster.tarn("recover", "--yes", "--accept-loss") and status(cluster)["serving"], 40, 1
):
    undecided("the cluster did not resume")
found = client(
    cluster,
    """
a, old, new = tarn.open('a'), values(64), values(64, 2)
errors = []
for i in range(0, old.size, old.size // 32):
    try: assert a[i] in (old[i], new[i])
    except (tarn.Error, AssertionError) as error: errors.append(error)
print(f'{len(errors)} fail, as in: {errors[0]}' if errors else 'none fails')
""",
)
verdict(found == "none fails", f"the cluster serves again, and of 32 reads {found}")
