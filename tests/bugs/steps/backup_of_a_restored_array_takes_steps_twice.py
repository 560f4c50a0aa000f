"""An array from the backup of a restored cluster still refuses the named steps that it holds."""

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
