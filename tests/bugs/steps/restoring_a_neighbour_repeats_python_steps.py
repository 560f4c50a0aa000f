"""Restoring an array that no step wrote repeats no Python step whose results were in its folder."""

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
if not tarn.names("sum"):
    for name in ("sum", "inbox/grid"): tarn.save(xr.DataArray([0]), name)
for k in range(%d):
    if tarn.step(lambda: tarn.save(xr.DataArray([1]), f"inbox/{k}"), name=f"job/{k}"):
        tarn.open("sum").fetch_add(0, tarn.open(f"inbox/{k}")[0])
        tarn.remove(f"inbox/{k}")
        tarn.accept_job("job")
print(tarn.open("sum")[0])
"""
job(1)
tarn("backup", "backups")
job(4)
tarn("rm", "inbox/grid")
tarn(*(["undelete"] if CONTROL else ["restore", "backups"]), "inbox/grid")
if (total := job(5)) == "refused":
    tarn("job", "accept", "job")
    total = job(5)
verdict(total == "5", f"five nights total {total}")
