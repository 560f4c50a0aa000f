"""A table is not stored under coordinates that its labels don't name.

Each of these has a reading under which it is right, as the numbers of bands or as text that is no date.
See journal/bugs/latitudes-passed-for-bands.md and unreadable-dates-went-by-position.md.
"""

from _script import check

check(
    """
import pandas as pd
days = pd.date_range("2001-01-01", periods=3)
stored = []
for k, (dim, axis, labels) in enumerate([
    ("lat", [15.0, 25.0, 35.0], [1, 2, 3]),
    ("time", days, ["day 3", "day 2", "day 1"]),
]):
    tarn.save(xr.DataArray(np.zeros(3), {dim: axis}, [dim]), f"a{k}")
    array = tarn.open(f"a{k}")
    with contextlib.suppress(ValueError):
        array[...] = pd.Series([1.0, 2.0, 3.0], pd.Index(labels, name=dim))
        if list(array[...]) == [1, 2, 3]: stored.append(str(labels))
bug("stored by position: " + ", ".join(stored)) if stored else right("each is refused or lined up")
"""
)
