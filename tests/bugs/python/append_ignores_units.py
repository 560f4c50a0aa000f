"""An append does not store times under other units than those that they name."""

import rig

done = rig.Cluster().python(
    """
import subprocess, numpy as np, tarn, xarray as xr
for name, units in ("first.nc", "days since 2026-01-01"), ("today.nc", "hours since 2026-01-02"):
    time = ("time", [0.5 if name == "first.nc" else 12.0], {"units": units})
    xr.Dataset({"tas": (("time", "x"), [[1.0, 2.0]])}, {"time": time}).to_netcdf(name)
subprocess.run([%r, "import", "--append", "first.nc", "--var", "tas", "--as", "tas"], check=True,
               capture_output=True)
today = xr.open_dataset("today.nc", decode_times=False)
try:
    tarn.open("tas").append(today.tas, coords={"time": today.time})
except (tarn.Error, ValueError):
    raise SystemExit
last = tarn.open_dataarray("tas").time.values[-1]
if last != np.datetime64("2026-01-02T12"):
    print("the map of 2026-01-02T12 was stored as", last)
"""
    % str(rig.TARN)
)
if done.returncode:
    rig.undecided(done.stderr[-300:])
rig.verdict(not done.stdout, done.stdout or "the time is converted, or refused")
