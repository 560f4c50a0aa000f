"""A package's note of what it has loaded doesn't reach a task without the thing that it stands for."""

from _dask_script import script
from rig import undecided, verdict

seen = script(
    """
install("tables", '''
import numpy as np
_table = np.zeros(100)
_filled = 0
def _fill(count):
    global _filled
    _table[:count] = np.arange(count) ** 2
    _filled = count
def square(n):
    if n >= _filled: _fill(n + 1)
    return _table[n]
''')
import tables
formula = by_chunk(lambda chunk: np.where(chunk == 1, tables.square(7), chunk), days(9))
control = saved(formula)
tables.square(50)  # The program only uses the package.
say(control=control, saved=saved(formula), plain=formula.compute(scheduler="sync").values[:, 0].tolist())
"""
)
if seen["control"] != seen["plain"]:
    undecided(str(seen))
verdict(seen["saved"] == seen["plain"], str(seen))
