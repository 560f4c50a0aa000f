"""Restoring one Python job's array repeats no step of another in the same folder."""

import os

from _user_script import script
from rig import TARN, Cluster, must, verdict

CONTROL = "CONTROL" in os.environ
cluster = Cluster()
F = os.environ.get("FOLDER", "")
A = f"""
tarn.step(lambda: tarn.save(xr.DataArray([1]), "{F}total"), name="count")
say()
"""
B = f"""
if not tarn.names("{F}sum"): tarn.save(xr.DataArray([0]), "{F}sum")
for k in range(%d):
    if tarn.step(lambda: tarn.save(xr.DataArray([1]), f"{F}part{{k}}"), name=f"deliver/{{k}}"):
        tarn.open("{F}sum").fetch_add(0, int(tarn.open(f"{F}part{{k}}")[0]))
        if k: tarn.remove_intermediate(f"{F}part{{k - 1}}")
say(sum=int(tarn.open("{F}sum")[0]))
"""
script(cluster, A), script(cluster, B % 2)
must(TARN, "backup", "backups", env=cluster.env)
script(cluster, B % 5)
must(TARN, "rm", f"{F}total", env=cluster.env)
must(TARN, *(["undelete"] if CONTROL else ["restore", "backups"]), f"{F}total", env=cluster.env)
total = script(cluster, B % 6)["sum"]
verdict(total == 6, f"6 deliveries sum to {total}")
