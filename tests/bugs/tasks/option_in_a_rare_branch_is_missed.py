"""An option that the program has set in an installed package reaches a branch that few chunks take, or the computation fails."""

# Open bug: expected to fail.

from _dask_script import script
from rig import verdict

seen = script(
    """
install("limits", "ceiling = 100")
import limits
limits.ceiling = 0
formula = by_chunk(lambda chunk: np.where(chunk == 1, limits.ceiling, chunk), days(9))
say(saved=saved(formula), plain=formula.compute(scheduler="sync").values[:, 0].tolist())
"""
)
verdict(seen["saved"] in (None, seen["plain"]), str(seen))
