"""Real values among the last 16 of their type are not blanked on a guess, if a Zarr store's limits may be unpacked."""

import numpy as np
import xarray as xr
from _files import Lab, close
from rig import verdict

ice = np.array([241, 245, 248, 250, 250], "u1")  # 96.4 to 100 %.
xr.Dataset({"v": ("x", ice, dict(scale_factor=0.4, valid_range=[0, 100], units="%"))}).to_zarr(
    "ice.zarr"
)
got, said = Lab().imported("ice.zarr")
if got is None:
    verdict("--limits" in said, said)
verdict(
    close(got["v"][:], ice * 0.4), f"96.4 to 100 %, valid from 0 to 100, came in as {got['v'][:]}"
)
