"""In a cluster that was filled from a backup, restoring one old array doesn't revive a forgotten job, whose steps would be skipped."""

import os

from rig import SCRATCH, TARN, Cluster, must, verdict

JOB = """
import numpy as np, xarray as xr, tarn
def work(): tarn.save(xr.DataArray(np.ones(4), dims="x"), "%s/mean")
try: print("saved" if tarn.step(work, name="run/mean") else "skipped", tarn.names())
except tarn.Error as error: print("refused:", error)
"""
backups = SCRATCH / "backups"
cluster = Cluster()


def tarn(*words: object) -> None:
    must(TARN, *words, env=cluster.env)


def job(year: int) -> str:
    return must("/usr/bin/python3", "-c", JOB % year, env=cluster.env)


job(2026)
tarn("backup", backups)
tarn("job", "forget", "run")
tarn("rm", "2026/mean")
must("/usr/bin/python3", "-c", "import tarn; tarn.create('other', 4)", env=cluster.env)
tarn("backup", backups)
if not os.environ.get("CONTROL"):
    cluster = Cluster()
    tarn("restore", backups)
tarn("restore", backups, "2026/mean", "--backup", 1)
said = job(2027)
verdict(not said.startswith("skipped"), f"the forgotten job's step was {said[:200]}")
