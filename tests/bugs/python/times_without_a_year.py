"""A table whose columns are named `time` is lined up by that name, in whatever form it has the times."""

from _script import check

check(
    """
import pandas as pd
days, faults = pd.date_range("2000-01-01", periods=4), []
for what, times in [
    ("control", days.strftime("%Y-%m-%d")),
    ("lead times", pd.to_timedelta([0, 6, 12, 18], "h")),
    ("short years", days.strftime("%d/%m/%y")),
]:
    for stations in 4, 3:
        array = tarn.create(f"{what[:4]}{stations}", (4, stations), dims=("time", "station"))
        table = pd.DataFrame(np.arange(4.0 * stations).reshape(stations, 4), columns=times.rename("time"))
        for form, given, wanted in ("table", table, table.values.T), ("series", table.iloc[0], table.values[:1].T):
            try:
                array[...] = given
                if (array[...] != wanted).any():
                    faults.append(f"{form} of {what} is TRANSPOSED")
            except REFUSALS:
                faults.append(f"{form} of {what} is refused")
assert not any("control" in one for one in faults)
bug("; ".join(faults)) if faults else right("all are lined up")
"""
)
