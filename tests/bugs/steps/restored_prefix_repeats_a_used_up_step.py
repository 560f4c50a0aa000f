"""After its prefix is restored, a job repeats no step whose result another program has used up."""

from _deliveries import deliver, member
from _job import tarn
from rig import Cluster, verdict

cluster = Cluster()
member(cluster, "B", 1)
tarn(cluster, "backup", "backups")
member(cluster, "B", 2)
deliver(cluster)
tarn(cluster, "restore", "backups", "B/")
member(cluster, "B", 2)
verdict((days := deliver(cluster)).count("B/1") == 1, f"the days delivered are {days}")
