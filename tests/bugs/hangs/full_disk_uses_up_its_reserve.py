"""A node whose disk another program has filled can still log a removal, after the other nodes have taken more writes."""

# Open bug: expected to fail.

from _full_disk import cluster_with_small_disk  # isort: skip

from _nodes import prepare, settle, status, until
from rig import run, verdict

cluster = cluster_with_small_disk()
prepare(cluster, "save('big', 64); tarn.create('hits', (1 << 26,), 'int64')")
settle(cluster)
run("dd", "if=/dev/zero", f"of={cluster.dir}/node-2/other", "bs=1M")
prepare(
    cluster,
    """
hits, random = tarn.open('hits'), np.random.default_rng(1)
for _ in range(40): hits[np.unique(random.integers(0, 1 << 26, 100000))] = 1
""",
)
cluster.tarn("rm", "--now", "big")
until(lambda: status(cluster)["nodes"][2]["state"] == "up", 5)
state = status(cluster)["nodes"][2]["state"]
verdict(state == "up", f"5 s after the removal, the node is {state}")
