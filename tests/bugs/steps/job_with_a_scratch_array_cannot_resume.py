"""A job that remakes its scratch array resumes if it died before `accept_job`, or tidies up at its end."""

from rig import Cluster, undecided, verdict

JOB = """
import os, sys, tarn, xarray as xr
job, days, habit = sys.argv[1:]
scratch = job + "-scratch"
if not tarn.names(job + "-total"): tarn.save(xr.DataArray([0]), job + "-total")
tarn.save(xr.DataArray([0]), scratch, mode="w")
if habit == "dies": os._exit(1)
tarn.accept_job(job)
def day():
    for name in scratch, job + "-total": tarn.save(tarn.open_dataarray(name) + 1, name, mode="w")
try:
    for k in range(int(days)): tarn.step(day, name=f"{job}/{k}")
    print(tarn.open(job + "-total")[0])
except tarn.Error: print("refused")
if habit == "tidies": tarn.remove(scratch)
"""
cluster = Cluster()
said = {}
for habit in "control", "dies", "tidies":
    for days, how in (1, ""), (2, habit), (3, ""):
        said[habit] = cluster.run("/usr/bin/python3", "-c", JOB, habit, days, how).stdout.strip()
if said["control"] != "3":
    undecided(f"the control gave {said}")
verdict(set(said.values()) == {"3"}, f"three days gave {said}")
