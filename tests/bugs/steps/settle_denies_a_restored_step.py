"""After a whole restore, `settle` says that a step was not saved, although the restored array holds its writes.

Promise: docs/reference/steps.md, "`tarn::settle(name)` says whether any step of that name was saved, even if its arrays
are gone". docs/operate/backups.md, a backup "also holds the users, and the names of saved steps".
What happens: a job's array is removed and undeleted, and the cluster is backed up and restored into a new one. The old
cluster answers True for the job's steps. The new one has their writes, and answers False. There is no fault.
Expected: True, or an error.
How often: always (3 of 3).
Cause (read): steps_for, in cli/backup/choosing.cpp, drops each name none of whose arrays is restored under its old ID,
even in a whole restore.
"""

# Open bug: expected to fail.

from _job import run_job, tarn
from rig import Cluster, undecided, verdict

ASK = "import tarn\nprint(tarn.open('total')[0], end=' ', flush=True)\nprint(tarn.settle('day-3'))"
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
