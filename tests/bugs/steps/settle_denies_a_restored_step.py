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
answers = [cluster.python(ASK).stdout.split() for cluster in (old, new)]
tarn(old, "job", "accept", "job")
if (control := old.python(ASK).stdout.split()) != ["5", "True"]:
    undecided(f"the control gave {control}")
verdict(
    all(answer in (["5"], ["5", "True"]) for answer in answers),
    f"the total, and settle's answer for one of its five steps: {answers}",
)
