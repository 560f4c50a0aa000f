"""A table of days by hours keeps its axes, in whatever form pandas has taken the hours from `time`."""

from _script import check

check(
    """
import pandas as pd
times = pd.date_range("2000-01-01", periods=24 * 24, freq="h", name="time")
series = pd.Series(np.arange(24.0 * 24), times)
tarn.save(xr.DataArray(np.zeros((24, 24)), [("time", times[::24]), ("hour", range(24))]), "a")
array, faults = tarn.open("a"), []
for what, hours in [
    ("control", times.hour.rename("hour")),
    ("text", times.strftime("%H:%M")),
    ("durations", times - times.floor("D")),
    ("category", times.hour.astype("category")),
]:
    table = series.groupby([times.date, hours]).mean().unstack()
    for key, given in (..., table), (0, series.groupby(hours).mean()):
        try:
            array[key] = given
            if (array[key] != np.asarray(given)).any():
                faults.append(f"{what} is TRANSPOSED")
        except REFUSALS:
            faults.append(f"{what} is refused at {key}")
bug("; ".join(faults)) if faults else right("all are stored as given")
"""
)
