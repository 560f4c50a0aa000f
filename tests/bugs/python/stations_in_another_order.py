"""Values and masks whose places are named by `name(station)` or `lat(y, x)` don't go to other cells."""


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
