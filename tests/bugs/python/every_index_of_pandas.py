"""A table whose stations are in another order than the array's is lined up or refused, whatever kind of index holds them."""

from _script import check

check(
    """
import pandas as pd
dates = pd.date_range("2000-01-01", periods=2)
def made(name, stations):
    tarn.save(xr.DataArray(np.zeros((2, 2)), [("time", dates), ("station", stations)]), name)
    return tarn.open(name)

named, numbered = made("named", ["Oslo", "Bergen"]), made("numbered", [2, 1])
long = pd.DataFrame({"time": dates.repeat(2), "station": ["Oslo", "Bergen"] * 2, "v": [1.0, 2, 3, 4]})
faults = []
for what, array, key, given, wanted in [
    ("control", named, ..., long.pivot(index="time", columns="station", values="v"), [[1, 2], [3, 4]]),
    ("unstack", named, ..., long.set_index(["time", "station"]).unstack(), [[1, 2], [3, 4]]),
    ("category", named, 0, long.astype({"station": "category"}).groupby("station").v.first(), [1, 2]),
    # pandas 3 makes this of set_index("station") whenever the numbers are evenly spaced.
    ("named range", numbered, 0, pd.Series([2.0, 1], pd.RangeIndex(1, 3, name="station")), [1, 2]),
    ("periods", named, (slice(None), 0), pd.Series([3.0, 1], dates[::-1].to_period("D").rename("time")), [1, 3]),
]:
    with contextlib.suppress(ValueError):
        array[key] = given
        if array[key].tolist() != wanted:
            faults.append(what)
bug("stored at the wrong stations or days: " + ", ".join(faults)) if faults else right("none is misplaced")
"""
)
