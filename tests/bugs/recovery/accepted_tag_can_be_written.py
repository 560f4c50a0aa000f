"""A tag takes no writes, even in a group that has begun again after a loss."""

from _nodes import accept_arrays, client, lose_disk, prepare, replicas, settle, start
from rig import TARN, Cluster, must, undecided, verdict

cluster = Cluster(6)
prepare(cluster, "save('a', 24); tarn.create_tag('a', 'paper')")
settle(cluster)
WRITE = """
t = tarn.open('a@paper')
taken = 0
for i in range(0, t.shape[0], 1 << 17):
    try:
        t[i] = 7
        taken += t[i] == 7
    except tarn.Error as error:
        assert 'is a tag' in str(error), error
print(taken)
"""
if client(cluster, WRITE) != "0":
    undecided("the control failed")
groups = replicas(cluster)
lost = next(nodes for nodes in groups.values() if len(nodes & groups["catalog"]) < 2)
lose_disk(cluster, *lost)
start(cluster, *lost)
must(TARN, "recover", "--yes", "--accept-loss", env=cluster.env)
accept_arrays(cluster)
taken = client(cluster, WRITE)
verdict(
    taken == "0",
    f"{taken} of 24 writes to the tag were saved. `tarn ls`: {cluster.tarn('ls', 'a@').stdout}",
)
