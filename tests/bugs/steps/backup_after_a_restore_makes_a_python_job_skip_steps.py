"""A backup from between a restore and the job's next run knows which Python steps were undone."""

import os

from rig import TARN, Cluster, must, undecided, verdict

cluster, CONTROL = Cluster(), "CONTROL" in os.environ


def tarn(*words: object) -> None:
    must(TARN, *words, env=cluster.env)


def job(nights: int) -> str:
    done = cluster.python(JOB % nights)
    if "saved before" in done.stderr:
        return "refused"
    return done.stdout.strip() or undecided(done.stderr[-300:])


JOB = """
import tarn, xarray as xr
if not tarn.names("total"): tarn.save(xr.DataArray([0]), "total")
for k in range(%d):
    tarn.step(lambda: tarn.save(tarn.open_dataarray("total") + 1, "total", mode="w"), name=f"job/{k}")
print(tarn.open("total")[0])
"""
job(1)
tarn("backup", "backups")
job(4)
tarn("rm", "total")
tarn("restore", "backups", "total", "--job", "job")
tarn("backup", "backups")
if not CONTROL:
    cluster.down()
    cluster = Cluster()
    tarn("restore", "backups")
total = job(5)
verdict(total == "5", f"five nights total {total}")
