"""`tarn drain` says so if it needs a dead node that none can replace, and ends once that is back."""

import subprocess

from _nodes import client, kill, prepare, set_repair_after, start
from rig import TARN, Cluster, verdict

cluster = Cluster(4)
prepare(cluster, "save('a', 4)")
set_repair_after(cluster, 2)
kill(cluster, 1)
stuck = cluster.start(TARN, "drain", 3)
try:
    said = stuck.communicate(timeout=150)[1]
except subprocess.TimeoutExpired:
    verdict(False, "it neither ended nor said why")
start(cluster, 1)
ended = cluster.tarn("drain", 3)
found = client(cluster, "print(check('a', 4))")
verdict(
    stuck.returncode == 1
    and "without node 1" in said
    and not ended.returncode
    and found == "whole",
    f"it said {said!r}; the array was {found}; with the node back it said {ended.stderr!r}",
)
