"""Limits in a Zarr store are taken as stored if few values lie beyond them, and a wrong guess is silent.

Promise: program/files.md: if a value has two readings "the import fails and names the option that settles it".
Happens: the limits are unpacked, and a day has mostly drizzle. Its heavy rain becomes NaN.
Expected: the right values, or the question, which the same product gets on other days.
Cause: files/decoder.cpp: check_whole() asks only if the count of values that are shut out speaks against the likely reading.
To ask always would refuse every store that has stored limits and codes beyond them.
"""

# Open bug: expected to fail.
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
