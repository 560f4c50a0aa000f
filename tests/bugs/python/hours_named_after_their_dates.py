"""A table of days by hours that pandas has grouped keeps its axes, though pandas calls the hours `time`."""

from _script import check

check(
    """
import pandas as pd
faults = []
for count in 24, 3:
    times = pd.date_range("2000-01-01", periods=24 * count, freq="h", name="time")
    series = pd.Series(np.arange(24.0 * count), times)
    table = series.groupby([times.date, times.hour]).mean().unstack()
    cycle = series.groupby(times.hour).mean()
    tarn.save(xr.DataArray(np.zeros((count, 24)), [("time", times[::24]), ("hour", range(24))]), f"a{count}")
    array = tarn.open(f"a{count}")
    for what, key, given in ("control", ..., table.values), ("table", ..., table), ("cycle", ..., cycle), ("one day", 0, cycle):
        try:
            array[key] = given
            if (array[key] != np.asarray(given)).any():
                faults.append(f"{what} of {count} is TRANSPOSED")
        except REFUSALS:
            faults.append(f"{what} of {count} is refused")
bug("; ".join(faults)) if faults else right("all are stored as given")
"""
)
