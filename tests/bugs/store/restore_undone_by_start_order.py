"""A restore holds in whatever order the nodes start, though those that were added after the backup are started first."""

import time

from _nodes import start
from _restores import restored, start_added, values
from rig import TARN, must, verdict

cluster = restored()
must(TARN, "restore", "--adopt", env=cluster.env)
start_added(cluster)
start(cluster, 2)
time.sleep(3)
start(cluster, 0, 1)
found = values(cluster)
verdict(found == "[1]", f"the backup has ones, and the restored cluster reads {found}")
