"""Codes beyond stored limits don't come in as values on a day that has no ice, or no data."""

import numpy as np
from _files import NAN, Lab, close, nc
from rig import verdict


def packed(stored, most):
    attributes = dict(scale_factor=0.01, valid_range=np.int32([0, most]))
    return nc(v=("x", np.int16(stored), attributes))


lab, wrong = Lab(), []
for what, file, expected in [
    ("(a)", packed([0] * 900 + [253, 254] * 50, 100), [0] * 900 + [NAN] * 100),
    ("(b)", packed([255] * 1000, 100), [NAN] * 1000),
]:
    out, said = lab.imported(file)
    if not (close(out["v"][:], expected) if out else "--limits" in said):
        wrong.append(f"{what} ends in {out['v'][-2:].tolist() if out else said}")
verdict(not wrong, "; ".join(wrong) or "each was read rightly, or asked about")
