"""Named steps are saved a second time in an array that comes from the backup of a restored cluster.

Promise: docs/guarantees.md 3, and docs/operate/backups.md, a step "throws if its arrays are gone, and it now writes one
that was restored with `--as` and already holds its writes". tests/promises.md N32, "also after a backup and restore".
What happens: a job's five named steps each add 1. The backup fills a new cluster, whose own nightly backup then runs.
The array is lost again, and is restored from that backup with `--as`. The job is run again: all five steps are saved
again, with no error, and the total is 10. There is no fault. From the first backup, the same commands give the error.
Expected: the total stays 5.
How often: always (3 of 3).
Cause (read): cli/backup/instant.cpp, receipts_in, asks for the receipts at the snapshot's index, which is that of the
group's last change to a block (snapshot_requests.cpp, observe). RestoreRun::add_receipts logs them after the blocks, so
Receipts::keys_at leaves them all out of every backup until that group is next written.
"""

# Open bug: expected to fail.

from _job import run_job, tarn
from rig import Cluster, must, undecided, verdict

old, new = Cluster(3), Cluster(3)
if run_job(old, 5)[:2] != (5, 5):
    undecided("the job did not run")
tarn(old, "backup", "first")
tarn(new, "restore", "first")
tarn(new, "backup", "second")


def rerun_on(backup: str) -> tuple[int, int, str]:
    tarn(new, "rm", "total")
    tarn(new, "restore", backup, "total", "--as", "checked")
    must("/usr/bin/python3", "-c", "import tarn\ntarn.rename('checked', 'total')", env=new.env)
    return run_job(new, 5)


if (control := rerun_on("first"))[1] != 5:
    undecided(f"the control gave {control}")
ran, total, error = rerun_on("second")
verdict(total == 5, f"{ran} of 5 saved steps ran again, and the total is {total}. {error}")
