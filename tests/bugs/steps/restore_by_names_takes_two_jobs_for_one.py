"""Restoring one job's array by name repeats no step of another that begins with the same step."""

from _deliveries import deliver, member
from _job import tarn
from rig import Cluster, verdict

cluster = Cluster()
member(cluster, "A", 1)
tarn(cluster, "backup", "backups")
member(cluster, "B", 2)
deliver(cluster)
tarn(cluster, "rm", "A/0")
tarn(cluster, "restore", "backups", "A/0")
member(cluster, "B", 2)
verdict((days := deliver(cluster)) == ["B/0", "B/1"], f"the days delivered are {days}")
