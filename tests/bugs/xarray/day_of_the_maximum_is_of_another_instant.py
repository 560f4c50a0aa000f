"""A maximum and its day are saved as of one instant, however the day is found."""

from rig import Cluster, undecided, verdict

done = Cluster().python(
    """
import subprocess, sys
import numpy as np, pandas as pd, tarn, xarray as xr

WAYS = {
    "control": lambda a: a.idxmax("time").dt.dayofyear,
    "argmax": lambda a: a.time[a.argmax("time")].dt.dayofyear.drop_vars("time"),
    "strftime": lambda a: a.idxmax("time").dt.strftime("%j").astype(int),
}
for name, way in WAYS.items():
    values = xr.DataArray([[9.0, 9], [0, 0], [0, 0]], {"time": pd.date_range("2026-01-01", periods=3)}, ("time", "x"))
    a = tarn.save(values, name)
    result = xr.Dataset({"day": way(a), "peak": a.max("time")})
    subprocess.run([sys.executable, "-c", f"import tarn; tarn.open({name!r})[2] = 50"], check=True)
    try:
        saved = tarn.save(result, name + "-peaks/").compute()
        pair = int(saved.day[0]), int(saved.peak[0])
        print(name, "agrees" if pair in ((1, 9), (3, 50)) else f"MIXED day {pair[0]} with peak {pair[1]}")
    except tarn.Conflict:
        print(name, "Conflict")
"""
)
if done.returncode or "control MIXED" in done.stdout:
    undecided((done.stdout + done.stderr)[-300:])
verdict("MIXED" not in done.stdout, ", ".join(done.stdout.splitlines()))
