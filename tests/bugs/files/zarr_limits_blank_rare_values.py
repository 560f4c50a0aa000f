"""A few real values beyond a Zarr store's limits, which may be unpacked, are not blanked on a guess."""

import numpy as np
import xarray as xr
from _files import Lab, close, nc
from rig import verdict


def packed(stored, most):
    attributes = dict(scale_factor=0.01, valid_range=np.int32([0, most]))
    return nc(v=("x", np.int16(stored), attributes))


rain = [*range(0, 500, 2), 900, 2500, 8000]
xr.open_dataset(packed(rain, 500), decode_cf=False).to_zarr("rain.zarr")
lab, wrong = Lab(), []
for what, file, expected in [
    ("the rain", "rain.zarr", np.array(rain) / 100),
]:
    out, said = lab.imported(file)
    if not (close(out["v"][:], expected) if out else "--limits" in said):
        wrong.append(f"{what} ends in {out['v'][-2:].tolist() if out else said}")
verdict(not wrong, "; ".join(wrong) or "each was read rightly, or asked about")
