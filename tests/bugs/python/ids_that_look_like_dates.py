"""Basins whose codes could be read as dates, as the US's HUC8 17010101 could, are still basins."""

from _script import check

check(
    """
import pandas as pd
days, values, faults = pd.date_range("2000-01-01", periods=4), np.arange(16.0).reshape(4, 4), []
for what, first in ("control", 10020001), ("Kootenai", 17010101):
    basins = first + np.arange(4)
    tarn.save(xr.DataArray(np.zeros((4, 4)), [("basin", basins), ("time", days)]), what)
    array = tarn.open(what)
    array[...] = pd.DataFrame(values, days.rename("date"), pd.Index(basins, name="huc8"))
    if (array[...] != values.T).any():
        faults.append(f"the table of {what} is TRANSPOSED")
    with contextlib.suppress(ValueError):
        array[...] = pd.DataFrame(values, pd.Index(10030101 + np.arange(4), name="basin"), days.rename("time"))
        faults.append(f"other basins' values are taken for those of {what}")
assert not any("control" in one for one in faults), faults
bug("; ".join(faults)) if faults else right("they are lined up, and others are refused")
"""
)
