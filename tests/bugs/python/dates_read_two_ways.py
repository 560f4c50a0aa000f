"""Text labels that have two readings pass the check under whichever fits, so a table is stored at other dates.

Promise: docs/reference/python.md, labels "are checked against the array's coordinates, and a mismatch raises ValueError".
What happens: weeks written by `%Y-W%W` are stored a week early. January 1 to 3, written by `%m/%d/%Y`, are stored as
the first of January, February and March.
Expected: ValueError.
How often: always.
Cause: python/tarn/_written_dates.py guesses what text means.
"""

from rig import Cluster, undecided, verdict

done = Cluster().python(
    """
import numpy as np, pandas as pd, tarn, xarray as xr
def is_taken(name, axis, meant, form):
    tarn.save(xr.DataArray(np.zeros(3), {"time": axis}), name)
    try:
        tarn.open(name)[...] = pd.Series([1.0, 2, 3], meant.strftime(form))
    except ValueError:
        return False
    return True
mondays = pd.date_range("2002-02-25", periods=4, freq="7D")
months, days = (pd.date_range("2002-01-01", periods=3, freq=step) for step in ("MS", "D"))
print(is_taken("weeks", mondays[:3], mondays[1:], "%Y-W%W"), is_taken("months", months, days, "%m/%d/%Y"))
"""
)
weeks, days = done.stdout.split() or undecided(done.stderr[-300:])
verdict(
    weeks == days == "False", f"other weeks were taken: {weeks}; days were taken for months: {days}"
)
