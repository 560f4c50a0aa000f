"""A job can't resume on its restored array, if the spoilt one was renamed rather than removed before the restore.

Promise: docs/operate/backups.md, "A job of named steps resumes from the backup's instant if you restore all its arrays
together, without `--as`".
What happens: a restore never overwrites, so the operator renames the spoilt array, restores the job's one array, and then
removes the spoilt one. The job throws at its first step, now and on every later run, and blames an undelete or a loss.
Expected: it skips the five steps that the backup holds, and runs the other three, as it does if the removal comes first.
How often: always (3 of 3).
Cause (read): GroupState::on(RestoreNames), in store/blocks/backups.cpp, silently passes over names that are in use. They
stay tied to the renamed array and lapse with it, and the restored array is left with receipts but no names.
"""

# Open bug: expected to fail.

from _job import run_job, tarn
from rig import Cluster, must, undecided, verdict

cluster = Cluster(3)
run_job(cluster, 5)
tarn(cluster, "backup", "backups")
run_job(cluster, 8)
tarn(cluster, "rm", "total")
tarn(cluster, "restore", "backups", "total")
if (control := run_job(cluster, 8)) != (3, 8, ""):
    undecided(f"the control gave {control}")
must("/usr/bin/python3", "-c", "import tarn\ntarn.rename('total', 'spoilt')", env=cluster.env)
refused = cluster.tarn("restore", "backups", "total").returncode
tarn(cluster, "rm", "spoilt")
if refused:
    tarn(cluster, "restore", "backups", "total")
ran, total, error = run_job(cluster, 8)
verdict(
    (ran, total) == (3, 8),
    f"the job ran {ran} of its 3 remaining steps, and the total is {total}. {error}",
)
