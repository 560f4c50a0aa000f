"""`Array.append` silently moves dates by two days, if the array's calendar is standard and the new times' is proleptic_gregorian."""

from _small_files import evaluated, netcdf
from rig import TARN, Cluster, must, undecided, verdict

cluster = Cluster()
for path, day, calendar in ("old.nc", 730000.0, "standard"), (
    "new.nc",
    730001.0,
    "proleptic_gregorian",
):
    scale = {"units": "days since 0001-01-01", "calendar": calendar}
    netcdf(path, time=("time", [day], scale), v=("time x", [[1.0, 2.0]]))
for name, path in ("a", "old.nc"), ("control", "old.nc"), ("control", "new.nc"):
    must(TARN, "import", "--append", path, "--var", "v", "--as", name, env=cluster.env)


def last_date(name):
    return evaluated(cluster, f"str(tarn.open_dataarray({name!r}).time.values[-1])[:10]")


if last_date("control") != "1999-09-05":
    undecided("the control failed")
done = cluster.python(
    """
import tarn, xarray as xr
new = xr.open_dataset("new.nc", decode_times=False).v
tarn.open("a").append(new, coords={"time": new.time})
"""
)
got = "refused" if done.returncode else last_date("a")
verdict(got in ("refused", "1999-09-05"), f"the map of 1999-09-05 was appended as: {got}")
