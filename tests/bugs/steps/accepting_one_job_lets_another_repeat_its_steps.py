"""After a loss, accepting one job doesn't let another, whose ledger was lost, save its step again.

With CONTROL=1 `base` is not accepted, and the step stays refused.
"""

import os
import time

from _lost_ledger import ADD, catalogs_nodes, kill, lose_disks
from rig import TARN, Cluster, must, undecided, verdict

cluster = Cluster(6)
must(ADD, "base/1", 1, env=cluster.env)
time.sleep(2)
*lost, behind = catalogs_nodes(cluster)
kill(cluster, behind)
must(ADD, "fix/1", 100, env=cluster.env)
lose_disks(cluster, lost)
if (said := must(ADD, "fix/1", 100, env=cluster.env).strip()) != "refused":
    undecided(f"before any job was accepted, the step gave {said}")
if "CONTROL" not in os.environ:
    must(TARN, "job", "accept", "base", env=cluster.env)
said = must(ADD, "fix/1", 100, env=cluster.env).strip()
verdict(
    said in ("refused", "101"),
    f"1 and 100 were added by two named steps, and the greatest value is: {said}",
)
