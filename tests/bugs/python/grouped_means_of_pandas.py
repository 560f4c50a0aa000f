"""Monthly and yearly means that pandas grouped by periods are assigned, and a projection's attributes may have any names."""

from _script import check

check(
    """
import pandas as pd
days = pd.Series(1.0, pd.date_range("2000-01-01", "2001-12-31", name="time"))
faults = []
for what, starts, means in [
    ("control", "MS", days.resample("MS").mean()),
    ("months", "MS", days.groupby(days.index.to_period("M")).mean()),
    ("years", "YS", days.groupby(days.index.to_period("Y")).mean()),
]:
    tarn.save(days.resample(starts).mean().to_xarray() * 0, what)
    try:
        tarn.open(what)[:] = means
    except REFUSALS:
        faults.append(what)
    if (tarn.open(what)[:] != 1).any():
        bug(f"the {what} were not stored")
for what, numbers in ("months", [days.index.year, days.index.month]), ("years", days.index.year):
    with contextlib.suppress(ValueError):
        tarn.open(what)[:] = days.groupby(numbers).mean() * 2
        bug(f"numbers were taken for {what}")
    assert (tarn.open(what)[:] == 1).all()

def day(time, key):
    crs = (), 0, {"grid_mapping_name": "mercator", key: 5.0}
    return xr.DataArray([1.0], {"time": ("time", [time], {"units": "days since 2000-01-01"}), "crs": crs}, ["time"], "v")
for k, key in enumerate(["false_easting", "false-easting"]):
    day(0, key).to_netcdf(f"{k}.nc")
    subprocess.run([tarn.prefix() / "bin/tarn", "import", "--append", f"{k}.nc", "--var", "v", "--as", f"a{k}"], check=True)
    try:
        tarn.open(f"a{k}").append(day(1, key), {"time": [1]})
    except REFUSALS:
        faults.append(key)
bug("refused: " + ", ".join(faults)) if faults else right("all are taken")
"""
)
