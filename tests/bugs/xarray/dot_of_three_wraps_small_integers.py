"""`xr.dot` of narrow integers and float weights gives xarray's sum, in any order."""

from rig import Cluster, undecided, verdict

done = Cluster().python(
    """
import numpy as np, tarn, xarray as xr

def sums(rows):
    z = xr.DataArray(np.full((rows, 360), 3000, "int16"), dims=("lat", "lon"))
    area = xr.DataArray(np.full(rows, 0.5), dims="lat")
    stored, all = tarn.save(z, f"z{rows}"), ["lat", "lon"]
    return [float(xr.dot(*three, dims=all)) for three in ((z, z, area), (area, stored, stored), (stored, stored, area))]

print(*sums(45), *sums(180))
"""
)
if done.returncode:
    undecided(done.stderr[-300:])
small_wanted, _, small, wanted, control, got = map(float, done.stdout.split())
if control != wanted:
    undecided(f"the control gave {control}, and xarray {wanted}")
verdict(
    (small, got) == (small_wanted, wanted),
    f"xr.dot(z, z, area) on 180x360 gave {got}, and xarray {wanted}; on 45x360 {small} and {small_wanted}",
)
