"""A job resumes on its restored array, also if the spoilt one was renamed before the restore."""

from _job import run_job, tarn
from rig import Cluster, must, undecided, verdict

cluster = Cluster(3)
run_job(cluster, 5)
tarn(cluster, "backup", "backups")
run_job(cluster, 8)
tarn(cluster, "rm", "total")
tarn(cluster, "restore", "backups", "--job", "job")
if (control := run_job(cluster, 8)) != (3, 8, ""):
    undecided(f"the control gave {control}")
must("/usr/bin/python3", "-c", "import tarn\ntarn.rename('total', 'spoilt')", env=cluster.env)
refused = cluster.tarn("restore", "backups", "--job", "job").returncode
tarn(cluster, "rm", "spoilt")
if refused:
    tarn(cluster, "restore", "backups", "--job", "job")
ran, total, error = run_job(cluster, 8)
verdict(
    (ran, total) == (3, 8),
    f"the job ran {ran} of its 3 remaining steps, and the total is {total}. {error}",
)
