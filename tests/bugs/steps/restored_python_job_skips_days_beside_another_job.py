"""Restored Python jobs run their later steps again, wherever they save their results."""

import os

from _user_script import script
from rig import TARN, Cluster, must, verdict

CONTROL = "CONTROL" in os.environ
cluster = Cluster()
JOBS = """
tarn.step(lambda: tarn.save(xr.DataArray([1]), "era5/mask"), name="mask")
if not tarn.names("run/"): tarn.save(xr.DataArray([0]), "run/total")
for k in range(%d):
    tarn.step(lambda: tarn.save(xr.DataArray([k]), f"era5/day{k}"), name=f"days/{k}")
    if tarn.step(lambda: tarn.save(tarn.open_dataarray("run/total") + 1, f"tmp/draft{k}"), name=f"count/{k}"):
        tarn.remove("run/total"), tarn.rename(f"tmp/draft{k}", "run/total")
say(days=len(tarn.names("era5/day")), total=int(tarn.open("run/total")[0]))
"""
script(cluster, JOBS % 2)
must(TARN, "backup", "backups", env=cluster.env)
script(cluster, JOBS % 4)
if not CONTROL:
    must(TARN, "rm", "run/total", *(f"era5/day{k}" for k in range(4)), env=cluster.env)
    must(TARN, "restore", "backups", "era5/day0", "era5/day1", "--job", "days", env=cluster.env)
    must(TARN, "restore", "backups", "run/", "--job", "count", env=cluster.env)
seen = script(cluster, JOBS % 5)
verdict(seen == {"days": 5, "total": 5}, f"after five nights: {seen}")
