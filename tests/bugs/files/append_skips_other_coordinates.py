"""Python's append refuses values of another height, and a time twice though it is not the axis's own coordinate."""

from _files import Lab, nc
from rig import verdict

lab = Lab()
first = nc(
    v=("Time", [1.0], dict(coordinates="XTIME height")),
    XTIME=("Time", [0.0], dict(units="days since 2000-01-01")),
    height=("", 2.0, {}),
)
lab.ok("import", "--append", first, "--var", "v", "--as", "v")
taken = lab.py(
    """import xarray as xr
for what, height, time in ("a time twice;", 2, 0), ("another height;", 10, 1):
    try:
        tarn.open("v").append(xr.DataArray([1.0], {"height": height}, "Time"), coords={"XTIME": [time]})
        print(what)
    except (ValueError, tarn.Error):
        pass"""
)
verdict(not taken, f"it took: {taken or 'neither'}")
