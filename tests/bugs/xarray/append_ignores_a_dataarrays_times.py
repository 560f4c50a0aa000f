"""`Array.append` takes the new times of a DataArray from it."""

from rig import BIN, Cluster, undecided, verdict

done = Cluster().python(
    """
import numpy as np, pandas as pd, tarn, xarray as xr

days = xr.DataArray(np.arange(24.0).reshape(4, 2, 3), {"time": pd.date_range("2026-01-01", periods=4)}, ("time", "lat", "lon"))
tarn.save(days[:2], "tas", append_dim="time")
tarn.save(days[2:3], "tas", append_dim="time")
print("control")
try:
    tarn.open("tas").append(days[3:])
    print("appended" if tarn.open_dataarray("tas").compute().equals(days) else "other values")
except (tarn.Error, ValueError) as error:
    print(error)
"""
)
if done.returncode or not done.stdout.startswith("control"):
    undecided(done.stderr[-300:])
said = done.stdout.split("\n", 1)[1].strip()
pages = [
    page
    for top in (BIN.parent / "share/doc/tarn", BIN.parent.parent / "docs")
    for page in top.glob("**/program/growing.md")
]
is_promised = not pages or "`DataArray` brings its own" in " ".join(pages[0].read_text().split())
verdict(
    said == "appended" or (not is_promised and said != "other values"),
    f"append of a DataArray with its time: {said}",
)
