"""From Python, a mask takes no numbers but 0 and 1."""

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
