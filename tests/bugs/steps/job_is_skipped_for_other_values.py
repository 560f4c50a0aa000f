"""A job doesn't silently skip its steps on another array, or on one that another program has reset in place."""

# Open bug: expected to fail.
from rig import Cluster, undecided, verdict

JOB = """
import sys, tarn, xarray as xr
name = sys.argv[1]
if not tarn.names(name): tarn.save(xr.DataArray([0]), name)
try:
    tarn.step(lambda: tarn.save(tarn.open_dataarray(name) + 1, name, mode="w"), name="run/0")
    print(tarn.open(name)[0])
except tarn.Error: print("refused")
"""
cluster = Cluster()
said = [cluster.run("/usr/bin/python3", "-c", JOB, name).stdout.strip() for name in "ab"]
if said[0] != "1":
    undecided(f"the first run gave {said}")
cluster.python("import tarn; tarn.open('a')[0] = 0")
said.append(cluster.run("/usr/bin/python3", "-c", JOB, "a").stdout.strip())
verdict("0" not in said, f"on its array, on another, and on the first once reset, it gave {said}")
