"""After the catalog's loss is accepted, `settle` of a replacing save says "not applied" only if the old array is still there."""

import time

from _cut import CUT
from _nodes import kill, lose_disk, settle, status, until
from rig import Cluster, undecided, verdict

JOB = """
import ctypes, os, sys, numpy as np, tarn, xarray as xr
kind, k = sys.argv[1], int(sys.argv[2])
name, row = f"{kind}{k}", np.ones((1, 4 + k), "int64")
a = tarn.create(name, row.shape, "int64", growing=True).append(row)
new = xr.DataArray(np.full((2, 4 + k), 7), dims=("y", "x")); tarn.save(new, name + "warm")
print(flush=True), input()
a._read(...), tarn.names()  # It connects, and gives the save no past read to check.
ctypes.CDLL(None).cut_after(k % 100)
try: tarn.save(new, name, mode="w")
except tarn.OutcomeUnknown as error: print(error.id, flush=True)
except tarn.Error: pass
os._exit(0)
"""
CHECK = """
import sys, tarn
name, id = sys.argv[1:]
try: said = tarn.settle(id)
except tarn.Error: said = "throws"
there = "gone" if name not in tarn.names() else tarn.open(name)[1, 0] == 7
there = "deleted" if str(there) == "gone" and name in str(tarn.deleted()) else there
print(said, there)
"""
cluster = Cluster(6, "--threads", 1, "--memory", "1G")
env = {"TARN_WAIT": "1", "LD_PRELOAD": CUT, "OPENBLAS_NUM_THREADS": "1"}
cases = [("replace", k + again) for k in range(15, 21) for again in (0, 100, 200, 300)]
jobs = {
    f"{kind}{k}": cluster.start("/usr/bin/python3", "-c", JOB, kind, k, env=env)
    for kind, k in cases
}
[running.stdout.readline() for running in jobs.values()]
settle(cluster)
behind, *lost = 1, 0, 2
kill(cluster, behind), time.sleep(3)
for running in jobs.values():
    running.stdin.write("\n"), running.stdin.flush(), time.sleep(0.2)
time.sleep(7)
[running.kill() for running in jobs.values()]
ids = {name: id for name, running in jobs.items() if (id := running.stdout.read().strip())}
lose_disk(cluster, *lost)
cluster.tarn("up", "--dir", cluster.dir, "--only", behind, *lost, limit=5)
if not until(
    lambda: cluster.tarn("recover", "--yes", "--accept-loss").returncode == 0
    and status(cluster)["serving"],
    60,
    1,
):
    undecided("the loss could not be accepted")
cluster.tarn("accept", "--all")
answers = {
    name: cluster.run("/usr/bin/python3", "-c", CHECK, name, id).stdout.split()
    for name, id in ids.items()
}
print(answers)
if not answers:
    undecided("no outcome was unknown")
wrong = [
    f"{name}: settle says {said}, but the array: {there}"
    for name, (said, there) in answers.items()
    if said not in (there, "throws")
]
verdict(not wrong, f"{len(wrong)} of {len(answers)} answers are wrong: {wrong}")
