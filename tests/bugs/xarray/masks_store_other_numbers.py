"""From Python, a mask takes numbers other than 0 and 1, and Tarn then gives two answers for its mean.

Promise: docs/reference/files.md, "Booleans become int8 with the attribute dtype=bool", and docs/reference/python.md, an
append is checked "like a join of files" (which refuses: "the array is a mask, and the files hold 5").
What happens: [5] is appended to the mask [True], or a Dask function that was declared boolean returns 5. Both save with
no warning. xarray shows [True, True] with the mean 1. tarn.open shows [1, 5], and `tarn stats` gives the mean 3.
Expected: a refusal, or 1.
How often: always (3 of 3).
Cause (read): fitted (python/tarn/_fitting.py) and storable (python/tarn/_graphs/interpreter.py) check against int8.
storable also lets 2.7e43 into a float32 array as infinity, which fitted refuses.
"""

# Open bug: expected to fail.

import json

from _small_files import said
from rig import Cluster, undecided, verdict

SCRIPT = """
import json, tarn, xarray as xr

def appended(name, value):
    for time, one in enumerate([True, value]):
        tarn.save(xr.DataArray([one], {"time": [time]}), name, append_dim="time")

def computed(name, value):
    a = tarn.save(xr.DataArray([1, value], dims="x"), name + "-in").chunk()
    tarn.save(a.copy(data=a.data.map_blocks(lambda x: x, dtype=bool)), name)

def largest(make, value):
    name = f"{make.__name__}{value}"
    try:
        make(name, value)
    except (ValueError, tarn.Error):
        return 0
    return int(tarn.open(name)[...].max())

print(json.dumps([[largest(make, value) for make in (appended, computed)] for value in (1, 5)]))
"""
done = Cluster().python(SCRIPT)
if done.returncode or json.loads(done.stdout)[0] != [1, 1]:
    undecided(said(done))
largest = json.loads(done.stdout)[1]
verdict(
    max(largest) <= 1,
    f"the largest stored elements of the appended and the computed mask: {largest}",
)
