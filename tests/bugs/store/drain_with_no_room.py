"""`tarn drain` says so if the other nodes have no room, loses nothing, and ends once there is some."""

import subprocess

from _nodes import client, prepare
from rig import TARN, Cluster, verdict

cluster = Cluster(4, "--threads", 1, "--memory", "256M", "--disk", "40M")
prepare(cluster, "save('a', 48)")
stuck = cluster.start(TARN, "drain", 3)
try:
    said = stuck.communicate(timeout=100)[1]
except subprocess.TimeoutExpired:
    verdict(False, "it neither ended nor said why")
found = client(cluster, "print(check('a', 48)); tarn.remove('a')")
ended = cluster.tarn("drain", 3)
verdict(
    stuck.returncode == 1 and "no room" in said and found == "whole" and ended.returncode == 0,
    f"it said {said!r}; the array was {found}; with room it said {ended.stderr!r}",
)
