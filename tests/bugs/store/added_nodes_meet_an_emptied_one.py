"""Nodes that were added after the backup, and were down at its restore, undo no later write when one disk is lost."""

import shutil
import time

from _nodes import prepare, start, vouch
from _restores import restored, start_added, values
from rig import verdict

cluster = restored()
cluster.up()
prepare(cluster, "tarn.open('a')[...] = 3")
cluster.down()
shutil.rmtree(cluster.dir / "node-2")
start_added(cluster)
start(cluster, 2)
time.sleep(3)
start(cluster, 0, 1)
vouch(cluster)
found = values(cluster)
verdict(found == "[3]", f"threes were saved after the restore, and the array holds {found}")
