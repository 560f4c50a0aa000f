"""Codes beyond float limits that may be meant as stored don't come in as values on a guess."""

import numpy as np
from _files import NAN, Lab, close, nc
from rig import undecided, verdict

attributes = dict(scale_factor=0.01, valid_range=np.float32([0, 100]))
file, expected = nc(v=("x", np.int16([0, 50, 100, 254]), attributes)), [0, 0.5, 1, NAN]
lab = Lab()
out, said = lab.imported(file, options=("--limits", "stored"))
if out is None or not close(out["v"][:], expected):
    undecided(f"the control failed: {said}")
out, said = lab.imported(file)
if out is None:
    verdict("--limits" in said, said)
verdict(close(out["v"][:], expected), f"it gave {out['v'][:]} for {expected}")
