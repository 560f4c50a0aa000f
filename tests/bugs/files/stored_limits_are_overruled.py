"""Values are decoded by the CF conventions, which give limits as stored, and `--limits` settles
the two readings (program/files.md).
"""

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
