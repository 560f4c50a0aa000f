"""After a whole restore, `settle` does not deny a step that an undeleted array holds."""

from _job import run_job, tarn
from rig import Cluster, undecided, verdict

ASK = "import tarn\nprint(tarn.open('total')[0], end=' ', flush=True)\nprint(tarn.settle('job/day-3'))"
old, new = Cluster(3), Cluster(3)
run_job(old, 5)
tarn(old, "rm", "total")
tarn(old, "undelete", "total")
tarn(old, "backup", "backups")
tarn(new, "restore", "backups")
if (control := old.python(ASK).stdout.split()) != ["5", "True"]:
    undecided(f"the control gave {control}")
answer = new.python(ASK).stdout.split()
verdict(
    answer in (["5"], ["5", "True"]),
    f"the total, and settle's answer for one of its five steps: {answer}",
)
