"""`tarn recover` works in the middle of a move."""


import re

from _nodes import applied, client, kill, prepare, settle, slow_syncs, start, until
from rig import TARN, Cluster, must, undecided, verdict

cluster = Cluster(6)
prepare(cluster, "save('a', 12)")
settle(cluster)
must("sleep", 1)
before = applied(cluster)
cluster.start(TARN, "add", env=slow_syncs())


def promoted() -> list[int]:
    """The groups that have two more entries: one adds the learner, and the next promotes it."""
    return [
        g
        for g, of in applied(cluster).items()
        if g != "catalog" and max(of.values()) >= max(before[g].values()) + 2
    ]


if not until(promoted, 40, 0.01):
    undecided("node 6 was not promoted")
group = promoted()[0]
kill(cluster, *range(7))
move = re.search(
    rf"moving group {group} from nodes .* to (.*)", (cluster.dir / "node-0/node.log").read_text()
)
lost = max(set(map(int, move[1].split(", "))) - {6})
start(cluster, *set(range(7)) - {lost})
for _ in range(3):
    must("sleep", 2)
    if (done := cluster.tarn("recover", "--yes")).returncode == 0:
        break
found = client(cluster, "print(check('a', 12))", limit=45)
verdict(
    found == "whole", f'recover said "{(done.stdout + done.stderr)[:130]}"; the array is: {found}'
)
