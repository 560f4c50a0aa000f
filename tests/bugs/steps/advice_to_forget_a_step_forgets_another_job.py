"""The advised `tarn job forget JOB/STEP` leaves alone a job that has that step's name."""

import re
import shlex

from rig import Cluster, undecided, verdict

JOB = """
import os, tarn, xarray as xr
run, last = os.environ["RUN"], os.environ["LAST"]
total, rain = run + "-total", run + "-rain"
def clip():
    if tarn.open(rain)[0] < 0: tarn.save(xr.DataArray([0]), rain, mode="w")
if not tarn.names(total): tarn.save(xr.DataArray([0]), total)
if "RAIN" in os.environ: tarn.save(xr.DataArray([int(os.environ["RAIN"])]), rain, mode="w")
try:
    for day in range(2):
        tarn.step(lambda: tarn.save(tarn.open_dataarray(total) + 1, total, mode="w"), name=f"{run}/rain/{day}")
    tarn.step(clip, name=f"{run}/{last}")
except tarn.Error as error: print(error)
print(tarn.open(total)[0])
"""
cluster = Cluster()


def total_after_advice(run: str, last: str) -> str:
    env = {"RUN": run, "LAST": last}
    cluster.python(JOB, env=env | {"RAIN": "1"})
    said = cluster.python(JOB, env=env | {"RAIN": "-1"})
    if not (advice := re.search(r"`tarn (job forget[^`]*)`", said.stdout)):
        undecided(f"no advice: {said.stdout} {said.stderr}")
    cluster.tarn(*shlex.split(advice[1]))
    return cluster.python(JOB, env=env).stdout.split()[-1]


if (control := total_after_advice("control", "clip")) != "2":
    undecided(f"the control gave {control}")
total = total_after_advice("run", "rain")
verdict(total == "2", f"after the advice, two days add up to {total}")
