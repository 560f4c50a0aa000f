"""An append from Python doesn't round time bounds that have no units of their own."""

import json

from _small_files import said
from rig import Cluster, undecided, verdict

HOUR = [700000020.0, 700003620.0]
SCRIPT = f"""
import json, numpy as np, tarn, xarray as xr
units = dict(units="seconds since 2000-01-01")

def stored(prefix, own):
    for bounds in np.float32([0, 3600]), np.float64({HOUR}):
        time = "time", [float(bounds.mean())], dict(units, bounds="spans")
        try:
            tarn.save(xr.Dataset(dict(v=("time", [1.0]), spans=(("time", "nv"), [bounds], own)), dict(time=time)), prefix, append_dim="time")
        except (ValueError, tarn.Error):
            assert bounds[0], "the first save failed"
            return None
    return tarn.open_dataset(prefix, decode_times=False).spans.values[-1].tolist()

print(json.dumps([stored("stated/", dict(units="seconds since 2000-1-1")), stored("implied/", dict())]))
"""
done = Cluster().python(SCRIPT)
if done.returncode or json.loads(done.stdout)[0] not in (None, HOUR):
    undecided(said(done))
bounds = json.loads(done.stdout)[1]
verdict(bounds in (None, HOUR), f"the bounds {HOUR} were stored as {bounds}")
