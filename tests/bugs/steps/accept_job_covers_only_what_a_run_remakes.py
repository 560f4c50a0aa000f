"""A program's `accept_job` covers no removal or replacement of a result that it would not have made itself."""

from rig import Cluster, must, verdict

JOB = """
import sys, tarn, xarray as xr
job, habit = sys.argv[1:]
total, other = job + "/total", job + "/other"
if not tarn.names(other): tarn.save(xr.DataArray([0]), other)
if not tarn.names(total): tarn.save(xr.DataArray([0]), total, mode="w" if habit == "may_replace" else "w-")
if habit == "converts": tarn.save(tarn.open_dataarray(total) * 1, total, mode="w")
tarn.accept_job(job)
def day():
    for name in total, other: tarn.save(tarn.open_dataarray(name) + 1, name, mode="w")
try:
    tarn.step(day, name=job + "/0")
    print(tarn.open(total)[0])
except tarn.Error: print("refused")
if habit == "removes": tarn.remove(total)
"""
cluster = Cluster()
said = {}
for job, first, by_hand, second in (
    ("a", "removes", "", ""),
    ("b", "", "tarn.remove('b/total')", "may_replace"),
    ("c", "", "tarn.remove('c/total'); tarn.create('c/total', 1, 'int64')", "converts"),
):
    words = "/usr/bin/python3", "-c", JOB, job
    must(*words, first, env=cluster.env)
    must("/usr/bin/python3", "-c", f"import tarn; {by_hand}", env=cluster.env)
    said[first + second] = must(*words, second, env=cluster.env).strip()
verdict(set(said.values()) == {"refused"}, f"the second runs gave {said}")
