"""A code beyond stored limits doesn't come in as data, even if the file could be a sound one."""

# Open bug: expected to fail.
import numpy as np
from _files import NAN, Lab, close, nc
from rig import verdict

attributes = dict(scale_factor=0.01, valid_range=np.float32([0, 100]))
out, said = Lab().imported(nc(v=("x", np.int16([5000] * 100), attributes)))
verdict(
    close(out["v"][:], [NAN] * 100) if out else "--limits" in said,
    f"a day of the code 5000 came in as {out['v'][0] if out else said}",
)
