"""A sorted table's old row numbers could be labels, so it is assigned only once they are dropped."""

from _script import check

check(
    """
import pandas as pd
faults = []
for k, days in enumerate(([10, 11, 12], [0, 1, 2])):  # The first is the control.
    tarn.save(xr.DataArray(np.zeros(3), {"time": ("time", days, {"units": "days since 2000-01-01"})}, ["time"]), f"a{k}")
    table = pd.DataFrame({"day": np.take(days, [2, 0, 1]), "tas": [3.0, 1, 2]}).sort_values("day")
    array = tarn.open(f"a{k}")
    with contextlib.suppress(ValueError):
        array[:] = table["tas"]
        faults.append(f"{days}: the labels 2, 0, 1 went by position")
    table = table.reset_index(drop=True)
    try:
        array[:] = table["tas"]
        assert array[:].tolist() == [1, 2, 3]
        array[table["tas"] > 2] = 0
        assert array[:].tolist() == [1, 2, 0]
    except REFUSALS as error:
        faults.append(f"{days}: {error}")
bug("; ".join(faults)) if faults else right("taken")
"""
)
