"""After its arrays are restored, a job of named Python steps skips a step that they lack, or repeats one that they hold.

Promise: docs/operate/backups.md, "A job of named steps resumes from the backup's instant if you restore all its arrays
together, without `--as`". docs/program/xarray.md, "A step with a name is saved at most once".
What happens: each night's step adds 1 to run/total. A backup follows night 1, and night 2 runs. `tarn restore DIR run/`
brings the array back, and the job of two nights is run again. In the same cluster the total is 1, and in a new one 3.
Expected: 2 in both, or an error.
How often: always (3 of 3 runs).
Cause (read): python/tarn/_steps.py records a name as an unrelated array `steps/NAME`. The arrays that the step saved have
no receipt, so nothing ties the two together.
"""

# Open bug: expected to fail.

from _user_script import script
from rig import SCRATCH, TARN, Cluster, must, undecided, verdict

JOB = """
if not tarn.names("run/"):
    tarn.save(field(0.0), "run/total")
add = lambda: tarn.save(tarn.open_dataarray("run/total") + 1, "run/total", mode="w")
try:
    for night in range(NIGHTS):
        tarn.step(add, name=f"run/night-{night}")
    say(total=float(tarn.open("run/total").max()))
except tarn.Error as error:
    say(total="refused")
"""
BACKUPS = SCRATCH / "backups"


def job(cluster: Cluster, nights: int) -> object:
    return script(cluster, f"NIGHTS = {nights}" + JOB)["total"]


def resumed(cluster: Cluster, *selection: str) -> object:
    must(TARN, "restore", BACKUPS, *selection, env=cluster.env)
    total = job(cluster, 2)
    cluster.down()
    return total


first = Cluster()
job(first, 1)
must(TARN, "backup", BACKUPS, env=first.env)
job(first, 2)
must(TARN, "rm", "run/total", env=first.env)
same = resumed(first, "run/")
if (control := resumed(Cluster())) != 2:
    undecided(f"after a restore of everything, the total is {control}")
new = resumed(Cluster(), "run/")
verdict(
    {same, new} <= {2, "refused"},
    f"after two nights the total is {same} in the same cluster, and {new} in a new one",
)
