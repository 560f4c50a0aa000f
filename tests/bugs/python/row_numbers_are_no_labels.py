"""A column of a table that was sorted into the array's order is assigned: its row numbers are not labels."""

from _script import check

check(
    """
import pandas as pd
faults = []
for k, days in enumerate(([10, 11, 12], [0, 1, 2])):  # The first is the control.
    tarn.save(xr.DataArray(np.zeros(3), {"time": ("time", days, {"units": "days since 2000-01-01"})}, ["time"]), f"a{k}")
    table = pd.DataFrame({"day": np.take(days, [2, 0, 1]), "tas": [3.0, 1, 2]}).sort_values("day")
    array = tarn.open(f"a{k}")
    try:
        array[:] = table["tas"]
        assert array[:].tolist() == [1, 2, 3]
        array[table["tas"] > 2] = 0
    except REFUSALS as error:
        faults.append(f"{days}: {error}")
bug("; ".join(faults)) if faults else right("taken")
"""
)
