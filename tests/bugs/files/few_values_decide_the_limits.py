"""Whether integer limits are stored or unpacked is guessed from a count of values, and a wrong guess is silent.

Promise: program/files.md: values outside the valid range become NaN, and if a value has two readings "the import fails and names
the option that settles it".
Happens: (a), (b) The limits are stored, and a day has no ice, or no data. The codes for land and for missing come in as
concentrations of 2.53 to 2.55, where 0.2.0 gave NaN. (c) The limits in a Zarr store are unpacked, and a day has mostly drizzle.
Its heavy rain becomes NaN, as in 0.2.0.
Expected: the right values, or the question, which the same products get on other days.
How often: always.
Cause: files/decoder.cpp: check_whole() asks only if the count of values that are shut out speaks against the likely reading.
"""

# Open bug: expected to fail.
import numpy as np
import xarray as xr
from _files import NAN, Lab, close, nc
from rig import verdict


def packed(stored, most):
    attributes = dict(scale_factor=0.01, valid_range=np.int32([0, most]))
    return nc(v=("x", np.int16(stored), attributes))


rain = [*range(0, 500, 2), 900, 2500, 8000]
xr.open_dataset(packed(rain, 500), decode_cf=False).to_zarr("rain.zarr")
lab, wrong = Lab(), []
for what, file, expected in [
    ("(a)", packed([0] * 900 + [253, 254] * 50, 100), [0] * 900 + [NAN] * 100),
    ("(b)", packed([255] * 1000, 100), [NAN] * 1000),
    ("(c)", "rain.zarr", np.array(rain) / 100),
]:
    out, said = lab.imported(file)
    if not (close(out["v"][:], expected) if out else "--limits" in said):
        wrong.append(f"{what} ends in {out['v'][-2:].tolist() if out else said}")
verdict(not wrong, "; ".join(wrong) or "each was read rightly, or asked about")
