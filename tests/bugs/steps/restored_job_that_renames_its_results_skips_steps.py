"""A Python job that renames each result into place resumes after its array is restored."""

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
    tarn.step(lambda: tarn.save(tarn.open_dataarray("total") + 1, "draft"), name=f"job/{k}")
    if tarn.names("draft"):
        tarn.remove("total")
        tarn.rename("draft", "total")
print(tarn.open("total")[0])
"""
job(1)
tarn("backup", "backups")
job(4)
if not CONTROL:
    tarn("rm", "total")
    tarn("restore", "backups", "total")
    if (total := job(5)) != "refused":
        verdict(False, f"with no --job, five nights total {total}")
    tarn("rm", "total")
    tarn("restore", "backups", "--job", "job")
total = job(5)
verdict(total == "5", f"five nights total {total}")
