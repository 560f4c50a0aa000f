"""Limits in stored units are taken as unpacked, even with `--limits stored`, and flags become data.

Promise: values are decoded by the CF conventions, which give limits as stored, and `--limits` settles the two readings (program/files.md).
Happens: ice cover in tenths of a percent has the valid range 0 to 1000, written as doubles, and the codes 1200 and 2540 for coast and land.
netCDF4-python masks those. Tarn takes the range for unpacked because the packing could reach it, so the land is 254% ice. No option changes that.
Expected: with `--limits stored`, the codes are missing, or the import fails. Without it, a question would be best.
How often: always.
Cause: files/encoding.cpp: read_ranges() treats its guess as something that the file settles.
"""

# Open bug: expected to fail.
import numpy as np
from _files import Lab, NAN, close, nc
from rig import verdict

file = nc(
    v=(
        "x",
        np.int16([500, 1000, 1200, 2540]),
        dict(scale_factor=0.1, valid_range=[0.0, 1000.0], _FillValue=-1),
    )
)
out, said = Lab().imported(file, options=("--limits", "stored"))
verdict(
    not out or close(out["v"][:], [50, 100, NAN, NAN]),
    f"with --limits stored: {out['v'][:].tolist() if out else said}",
)
