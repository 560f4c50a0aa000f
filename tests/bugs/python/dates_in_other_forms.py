"""An append takes values whose own dates are the right ones, in months since an origin or written in another form."""

from _script import check

check(
    """
import pandas as pd
def step(time, **attributes):
    return xr.DataArray([[1.0, 2]], {"time": ("time", time, attributes)}, ["time", "x"], "v")

DAYS, MONTHS = "days since 2000-01-01", "months since 2000-01-01"
second = pd.to_datetime(["2000-01-02"])
faults = []
for k, (what, own, given) in enumerate([
    ("control", dict(units=DAYS), step(second)),
    ("months and a date", dict(units=MONTHS), step(pd.to_datetime(["2000-02-01"]))),
    ("years and a date", dict(units="years since 2000-01-01"), step(pd.to_datetime(["2001-01-01"]))),
    ("months from the file's own origin", dict(units=MONTHS), step([0.0], units="months since 2000-02-01")),
    ("the same months, calendar unsaid", dict(units=MONTHS, calendar="standard"), step([1.0], units=MONTHS)),
    ("text", dict(units=DAYS), xr.DataArray([1.0, 2], dims="x").expand_dims(time=["2000-01-02"])),
    ("period", dict(units=DAYS), xr.DataArray([[1.0, 2]], {"time": second.to_period("D")}, ["time", "x"])),
    ("UTC", dict(units=DAYS), xr.DataArray([[1.0, 2]], {"time": second.tz_localize("UTC")}, ["time", "x"])),
    ("an attribute of timedelta64", dict(units=DAYS), step(second).assign_attrs(step=np.timedelta64(1, "h"))),
]):
    step([0.0], **own).to_netcdf(f"{k}.nc")
    subprocess.run([tarn.prefix() / "bin/tarn", "import", "--append", f"{k}.nc", "--var", "v", "--as", f"a{k}"], check=True)
    try:
        tarn.open(f"a{k}").append(given, {"time": [1]})
    except (*REFUSALS, AttributeError):
        faults.append(what)
bug("refused: " + "; ".join(faults)) if faults else right("all are taken")
"""
)
