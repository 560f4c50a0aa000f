"""A Dataset that is appended under its array's name extends that array, or is refused."""

from rig import Cluster, undecided, verdict

done = Cluster().python(
    """
import numpy as np, pandas as pd, tarn, xarray as xr

days = xr.Dataset({"tas": (("time", "x"), np.full((5, 3), 300.0))}, {"time": pd.date_range("2026-01-01", periods=5)})
tarn.save(days.isel(time=[0, 1]), "era5/", append_dim="time")
tarn.save(days.isel(time=[2]), "era5/", append_dim="time")
assert tarn.open("era5/tas").shape[0] == 3
try:
    for day in (3, 4):
        tarn.save(days.isel(time=[day]), "era5/tas", append_dim="time")
    print(tarn.open("era5/tas").shape[0], "days of 5 are in era5/tas, and the arrays are", *tarn.names(""))
except (tarn.Error, ValueError) as error:
    print("refused:", error)
"""
)
if done.returncode:
    undecided(done.stderr[-300:])
verdict(done.stdout.startswith(("5 days", "refused")), done.stdout)
