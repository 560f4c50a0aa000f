"""A table of days by hours keeps its axes, though pandas names both `time`. Hours that are not the axis's numbers are refused."""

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
        array[...] = 0
        is_guess = what in ("text", "durations")
        try:
            array[key] = given
            if is_guess:
                faults.append(f"{what} is guessed at")
            if (array[key] != np.asarray(given)).any():
                faults.append(f"{what} is TRANSPOSED")
        except REFUSALS:
            if not is_guess or array[...].any():
                faults.append(f"{what} is refused at {key}")
bug("; ".join(faults)) if faults else right("numbers are stored as given, and the rest refused")
"""
)
