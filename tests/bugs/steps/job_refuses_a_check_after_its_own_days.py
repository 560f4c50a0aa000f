"""A Python step that only checks an array is skipped after another job's steps have replaced that by formulas of it."""

from rig import Cluster, undecided, verdict

JOB = """
import sys, tarn, xarray as xr
job, prefix, days = sys.argv[1:]
if not tarn.names(job): tarn.save(xr.DataArray([0]), job)
def check(): assert tarn.open(job)[0] >= 0
try:
    tarn.step(check, name=job + "/check")
    for day in range(int(days)): tarn.step(lambda: tarn.save(tarn.open_dataarray(job) + 1, job, mode="w"), name=f"{job}{prefix}{day}")
    print(tarn.open(job)[0])
except tarn.Error as error: print(error)
"""
cluster = Cluster()
control, said = (
    [cluster.run("/usr/bin/python3", "-c", JOB, *how, days).stdout.strip() for days in (2, 3)]
    for how in (("control", "/"), ("run", "/days/"))
)
if control != ["2", "3"]:
    undecided(f"the control gave {control}")
verdict(said == ["2", "3"], f"two days, and then three, gave {said}")
