"""An append from Python leaves no single-valued label that is false of the new values."""

import json

from _small_files import said
from rig import Cluster, undecided, verdict

SCRIPT = """
import json, numpy as np, tarn, xarray as xr

def second_days(label, *values):
    for day, value in enumerate(values):
        time = np.array([f"2020-01-0{day + 1}T12"], "M8[ns]")
        one = xr.DataArray([280.0], dims="time", coords={"time": time, label: value})
        try:
            saved = tarn.save(one, "by-" + label, append_dim="time")
        except (ValueError, tarn.Error):
            return None
    last = saved.isel(time=-1)
    return None if label not in last.coords or last[label] == value else f"{label} {value} became {last[label].values}"

starts = np.array(["2020-01-01", "2020-01-02"], "M8[ns]")
print(json.dumps([second_days("height", 2, 10), second_days("reftime", *starts), second_days("expver", "0001", "0005")]))
"""
done = Cluster().python(SCRIPT)
if done.returncode:
    undecided(said(done))
control, *false = json.loads(done.stdout)
if control:
    undecided(f"the control failed: {control}")
verdict(not any(false), f"false labels: {[one for one in false if one]}; warnings: {done.stderr!r}")
