"""An append from Python silently gives the new values the array's old forecast start and version.

Promise: docs/reference/python.md, "an assignment does not compare units or single-valued coordinates. An append does
compare them, like a join of files."
What happens: two days' forecasts are saved with append_dim="time". Each has its own single-valued reftime, and the
second has expver "0005" (preliminary) for the first's "0001". There is no error or warning, and the second day is then
labelled with the first day's reftime and with "0001". A join drops both labels with a warning, and --append warns.
Expected: a ValueError, as for another height; or no label that is false of the new values.
How often: always (3 of 3), with xarray 2023.1 and 2026.9.
Cause (read): _check_coordinates in python/tarn/_alignment.py compares only placing_labels(), which leaves these out
(says_where, src/files/agreement.cpp), and nothing then drops them as Joiner::join does.
"""

# Open bug: expected to fail.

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
