"""A restore holds in whatever order the nodes start, though those that were added after the backup still run.

Cause: while nodes 0 and 1 are silent, nodes 2 to 4 are exactly as if only node 2 had been given an old disk.
It must catch up then. See journal/bugs/left-out-nodes-came-back.md.
"""

# Open bug: expected to fail.

import time

from _nodes import start
from _restores import restored, start_added, values
from rig import verdict

cluster = restored()
start_added(cluster)
start(cluster, 2)
time.sleep(3)
start(cluster, 0, 1)
found = values(cluster)
verdict(found == "[1]", f"the backup has ones, and the restored cluster reads {found}")
