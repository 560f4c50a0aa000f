"""A job doesn't silently skip its steps on an array that was reset in place, or on another array."""

# Open bug: expected to fail.
from rig import Cluster, undecided, verdict

JOB = """
import tarn, xarray as xr
def job(name):
    try: tarn.step(lambda: tarn.save(tarn.open_dataarray(name) + 1, name, mode="w"), name="run/0")
    except tarn.Error: return "refused"
    return tarn.open(name)[0]
for name in "a", "b": tarn.save(xr.DataArray([0]), name)
print(job("a"), job("b"))
tarn.open("a")[0] = 0
print(job("a"))
"""
if (said := Cluster().python(JOB).stdout.split())[:1] != ["1"]:
    undecided(f"the first run gave {said}")
verdict("0" not in said, f"on its array, on another, and on the first once reset, it gave {said}")
