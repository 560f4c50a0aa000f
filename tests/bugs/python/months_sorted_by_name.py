"""A table whose labels name months or seasons, and that pandas has sorted by name, is not stored by position."""

from _script import check

check(
    """
import pandas as pd
months, seasons = pd.date_range("2001-01-01", periods=12, freq="MS"), pd.date_range("2001-01-15", periods=4, freq="3MS")
days = pd.date_range("2001-01-30", periods=4)
faults = []
for k, (what, dim, axis, labels) in enumerate([
    ("control", "time", months, months.strftime("%b")),
    ("Jan on months 1 to 12", "month", np.arange(1, 13), months.strftime("%b")),
    ("Jan-01", "time", months, months.strftime("%b-%y")),
    ("Jan-30", "time", days, days.strftime("%b-%d")),
    ("30Jan", "time", days, days.strftime("%d%b")),
    ("winter", "time", seasons, ["winter", "spring", "summer", "autumn"]),
    ("30012001", "time", days, days.strftime("%d%m%Y")),
]):
    tarn.save(xr.DataArray(np.zeros(len(axis)), {dim: axis}, [dim]), f"a{k}")
    array, wanted = tarn.open(f"a{k}"), np.arange(len(axis), dtype=float)
    with contextlib.suppress(ValueError):
        array[...] = pd.DataFrame({dim: labels, "v": wanted}).groupby(dim).v.mean()
        if (array[...] != wanted).any(): faults.append(f"{what}: {array[:4]}")
assert not any(one.startswith("control") for one in faults)
bug("for [0 1 2 3], " + "; ".join(faults)) if faults else right("each is refused or lined up")
"""
)
