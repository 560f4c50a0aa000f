"""While one data group lacks a majority, a removal doesn't stop listings, which need only the catalog."""

import itertools

from _nodes import client, kill, prepare, replicas, settle
from rig import Cluster, undecided, verdict

WAIT = {"TARN_WAIT": "8"}
cluster = Cluster(6)
prepare(cluster, "for k in range(4): tarn.create(f'a{k}', (4,), 'int64')[...] = 1")
settle(cluster)
groups = replicas(cluster)
catalog = next(nodes for group, nodes in groups.items() if not isinstance(group, int))
pair = next(
    pair
    for nodes in groups.values()
    for pair in itertools.combinations(nodes, 2)
    if len(catalog & set(pair)) < 2
)
kill(cluster, *pair)
if (control := cluster.tarn("ls", env=WAIT)).returncode:
    undecided(f"before the removal: {control.stderr}")
cluster.tarn("rm", "a0", env=WAIT)
listing = cluster.tarn("ls", env=WAIT)
names = client(cluster, "print(tarn.names())", env=WAIT)
verdict(
    listing.returncode == 0 and "a1" in names,
    f"after one `tarn rm`, `tarn ls` exits {listing.returncode} {listing.stderr}, and names() gives {names}",
)
