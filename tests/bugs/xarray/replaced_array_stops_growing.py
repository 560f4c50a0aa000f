"""A growing array goes on growing after any correction with mode="w"."""

from rig import Cluster, undecided, verdict

done = Cluster().python(
    """
import numpy as np, pandas as pd, tarn, xarray as xr

days = xr.DataArray(np.ones((102, 90, 180)), {"time": pd.date_range("2026-01-01", periods=102)}, ("time", "lat", "lon"))
for name, corrected in {"control": lambda a: a + 1, "cut": lambda a: a[:-2], "chunked": lambda a: a.chunk({"time": 50}) + 1}.items():
    tarn.save(days[:101], name, append_dim="time")
    tarn.save(corrected(tarn.open_dataarray(name)), name, mode="w")
    try:
        tarn.save(days[101:], name, append_dim="time")
        print(f"{name}:grows")
    except tarn.Error as error:
        print(f"{name}:{'stopped' if 'not made to grow' in str(error) else 'failed'}")
"""
)
said = done.stdout.split()
if done.returncode or said[:1] != ["control:grows"]:
    undecided(f"{said} {done.stderr[-300:]}")
verdict(all(one.endswith(":grows") for one in said), f"after mode='w': {said}")
