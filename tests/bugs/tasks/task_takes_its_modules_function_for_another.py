"""A task that is given one of its module's functions finds that it is that function."""

from _dask_script import script
from rig import SCRATCH, undecided, verdict

(SCRATCH / "model.py").write_text(
    """
def upwind(chunk): return chunk + 1
def centred(chunk): return chunk + 2

def advect(chunk, scheme):
    courant = 0.5 if scheme is upwind else 0.25
    return scheme(chunk) * courant
"""
)
seen = script(
    """
import model
formula = xr.apply_ufunc(model.advect, days(4), kwargs={"scheme": model.upwind}, dask="parallelized", output_dtypes=[float])
say(saved=saved(formula), plain=formula.compute(scheduler="sync").values[:, 0].tolist())
"""
)
if seen["plain"] != [0.5, 1, 1.5, 2]:
    undecided(f"the control gave {seen['plain']}")
verdict(
    seen["saved"] in (None, seen["plain"]),
    f"the cluster saved {seen['saved']}, and the program computes {seen['plain']}",
)
