"""Tasks whose compiled code calls `rand()` draw different numbers."""

from _dask_script import script
from rig import SCRATCH, must, undecided, verdict

(SCRATCH / "noise.c").write_text(
    "#include <stdlib.h>\nint perturbation(void) { return rand() % 100000; }\n"
)
must("cc", "-shared", "-fPIC", "noise.c", "-o", "noise.so")
seen = script(
    """
import ctypes
library = os.path.abspath("noise.so")
formula = by_chunk(lambda chunk: chunk * 0 + ctypes.CDLL(library).perturbation(), days(12))
say(saved=saved(formula), plain=formula.compute(scheduler="sync").values[:, 0].tolist())
"""
)
if len(set(seen["plain"])) != 12:
    undecided(f"the control gave {seen['plain']}")
kinds = 12 if seen["saved"] is None else len(set(seen["saved"]))
verdict(kinds == 12, f"12 days were saved with {kinds} different perturbations")
