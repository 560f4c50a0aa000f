"""A mask or values whose places are named by a coordinate that is not an axis's own go to the wrong cells.

Promise: docs/program/python.md: a DataArray is lined up with the array, and so is a mask in a key.
Happens: the stations have `name(station)`, and the grid has `lat(y, x)`. Values and masks in the reverse order are taken by position.
Expected: ValueError, as where the coordinate has its axis's name, or the cells that are named.
How often: always.
Cause: python/tarn/_array.py, _coordinates_of, gives only the coordinates that have an axis's name.
"""

# Open bug: expected to fail.

import rig

done = rig.Cluster().python(
    """import numpy as np, tarn, xarray as xr
stations = xr.DataArray([0.0, 1, 2], dims="station", coords={"name": ("station", ["Oslo", "Bergen", "Bodo"])})
grid = xr.DataArray([[0.0], [1], [2]], dims=("y", "x"), coords={"lat": (("y", "x"), [[50.0], [60], [70]])})
for what, data in ("stations", stations), ("grid", grid):
    back = data[::-1]
    for how, key, value, right in ("values", ..., back, [0, 1, 2]), ("mask", back > 1, -1, [0, 1, -1]):
        tarn.save(data, what + how)
        array = tarn.open(what + how)
        try:
            array[key] = value
        except ValueError:
            continue
        if (held := array[...].ravel().tolist()) != right:
            print(f"{how} on the {what} left {held};")"""
)
if done.returncode:
    rig.undecided(done.stderr[-300:])
rig.verdict(not done.stdout, done.stdout or "no wrong cell was written")
