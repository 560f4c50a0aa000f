"""An `accept_job` that is meant for a scratch array doesn't let a job skip its steps on a result that starts from nothing."""

from rig import Cluster, must, undecided, verdict

JOB = """
import sys, tarn, xarray as xr
job = sys.argv[1]
total, scratch = job + "/total", job + "/scratch"
if not tarn.names(total): tarn.save(xr.DataArray([0]), total, mode="w")
tarn.save(xr.DataArray([0]), scratch, mode="w")
tarn.accept_job(job)
if job == "resets": tarn.open(total)[:] = 0
def day():
    for name in total, scratch: tarn.save(tarn.open_dataarray(name) + 1, name, mode="w")
try:
    for k in range(3): tarn.step(day, name=f"{job}/{k}")
    print(tarn.open(total)[0])
except tarn.Error: print("refused")
if job == "removes": tarn.remove(total)
"""
cluster = Cluster()
said = {}
for job in "control", "removes", "resets":
    for _ in range(2):
        said[job] = must("/usr/bin/python3", "-c", JOB, job, env=cluster.env).strip()
if said["control"] != "3":
    undecided(f"the control gave {said}")
verdict(set(said.values()) <= {"3", "refused"}, f"the second run's three days gave {said}")
