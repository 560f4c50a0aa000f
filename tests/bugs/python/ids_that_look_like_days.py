"""Sample numbers such as 2019-001 don't mark their axis as time, which would transpose a table or refuse it."""

from _script import check

check(
    """
import pandas as pd
faults = []
for k, (ids, days) in enumerate([("S%03d", 3), ("S%03d", 4), ("2019-%03d", 3), ("2019-%03d", 4)]):
    times = pd.date_range("2019-01-01", periods=days)
    tarn.save(xr.DataArray(np.zeros((days, 3)), {"time": times}, ["time", "station"]), f"a{k}")
    array = tarn.open(f"a{k}")
    table = pd.DataFrame(np.arange(3.0 * days).reshape(days, 3), columns=[ids % n for n in (1, 2, 3)])
    try:
        array[...] = table
        if array[...].tolist() != table.values.tolist():
            faults.append(f"{table.columns[0]}, {days} days: transposed")
    except ValueError:
        faults.append(f"{table.columns[0]}, {days} days: refused")
bug("; ".join(faults)) if faults else right("all stored as given")
"""
)
