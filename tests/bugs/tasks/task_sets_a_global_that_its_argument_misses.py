"""The method of an object that a task was given sees a global that the task has set."""

from _dask_script import script
from rig import SCRATCH, undecided, verdict

(SCRATCH / "model.py").write_text(
    """
dt = 1

class Ocean:
    def advance(self, chunk): return chunk + dt

def run(chunk, ocean):
    global dt
    dt = 10
    return ocean.advance(chunk)
"""
)
seen = script(
    """
import model
formula = xr.apply_ufunc(model.run, days(3), kwargs={"ocean": model.Ocean()}, dask="parallelized", output_dtypes=[float])
say(saved=saved(formula), plain=formula.compute(scheduler="sync").values[:, 0].tolist())
"""
)
if seen["plain"] != [10, 11, 12]:
    undecided(f"the control gave {seen['plain']}")
verdict(
    seen["saved"] in (None, seen["plain"]),
    f"the cluster saved {seen['saved']}, and the program computes {seen['plain']}",
)
