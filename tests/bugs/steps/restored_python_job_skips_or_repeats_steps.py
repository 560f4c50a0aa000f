"""A job of named Python steps resumes from the backup's instant, in the same cluster or a new one."""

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
same = resumed(first, "run/", "--job", "run")
if (control := resumed(Cluster())) != 2:
    undecided(f"after a restore of everything, the total is {control}")
new = resumed(Cluster(), "run/")
verdict(
    same == new == 2,
    f"after two nights the total is {same} in the same cluster, and {new} in a new one",
)
