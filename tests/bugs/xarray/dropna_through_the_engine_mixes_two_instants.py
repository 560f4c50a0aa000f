"""With the file engine, the days that `dropna` keeps and their values are of one instant."""

from rig import Cluster, undecided, verdict

done = Cluster().python(
    """
import subprocess, sys
import numpy as np, tarn, xarray as xr

for name, opened in ("control", tarn.open_dataarray), ("tas", lambda name: xr.open_dataarray(name, engine="tarn")):
    tarn.save(xr.DataArray([1, np.nan, 3], {"time": [0, 1, 2]}, "time"), name)
    whole_days = opened(name).dropna("time")
    subprocess.run([sys.executable, "-c", f"import tarn; tarn.open({name!r})[1:] = [20, 30]"], check=True)
    try:
        tarn.save(whole_days, name, mode="w")
    except tarn.Conflict:
        pass
    print(tarn.open(name)[...].tolist())
"""
)
said = done.stdout.splitlines()
if done.returncode or said[0] != "[1.0, 20.0, 30.0]":
    undecided((done.stdout + done.stderr)[-300:])
verdict(
    said[1] == said[0],
    f"after the confirmed write of 20 and 30, and the replacement, the array holds {said[1]}",
)
