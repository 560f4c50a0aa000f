"""After `tarn job accept`, a step whose record went with a loss is not saved again."""

# Open bug: expected to fail.
import time

from _lost_ledger import ADD, catalogs_nodes, kill, lose_disks
from rig import TARN, Cluster, must, undecided, verdict

cluster = Cluster(6)
must(ADD, "run/1", 1, env=cluster.env)
time.sleep(2)
*lost, behind = catalogs_nodes(cluster)
kill(cluster, behind)
must(ADD, "run/2", 100, env=cluster.env)
lose_disks(cluster, lost)
if (said := must(ADD, "run/2", 100, env=cluster.env).strip()) != "refused":
    undecided(f"before the job was accepted, the step gave {said}")
must(TARN, "job", "accept", "run", env=cluster.env)
said = must(ADD, "run/2", 100, env=cluster.env).strip()
verdict(said in ("refused", "101"), f"steps added 1 and 100, and the greatest value is: {said}")
