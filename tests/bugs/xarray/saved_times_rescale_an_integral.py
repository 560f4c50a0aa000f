"""After tarn.save, integrate("time") is 1,000 or 10^9 times larger, and differentiate("time") as much smaller.

Promise: docs/reference/xarray.md, "Floating-point answers are those of xarray", and docs/program/xarray.md, tarn.save
"Stores any DataArray ... and opens that".
What happens: with xarray 2026.9 and pandas 3, dates are datetime64[us] by default, and xarray integrates in the
coordinate's own unit. What save returns has datetime64[ns], so the same call gives another number, with no warning.
xarray's own trip through a NetCDF file does the same, unless it is told the unit.
Expected: the same integral before and after the save.
How often: always (3 of 3). Set NEW_PYTHON to a Python with the packages of tests/python/newest.yml.
Cause (read): _as_numbers in python/tarn/_datasets.py does not note a time's resolution, and _decoded in _xarray.py
decodes with xarray's default.
"""

# Open bug: expected to fail.

import json
import os

from _small_files import said
from rig import Cluster, undecided, verdict

SCRIPT = """
import json, numpy as np, tarn, xarray as xr
ratios = {}
for unit in "ns", "us", "s":
    a = xr.DataArray([1.0, 2.0, 3.0], {"time": np.array(["2020-01-01", "2020-01-02", "2020-01-03"], f"M8[{unit}]")})
    assert a.time.dtype == f"M8[{unit}]", "this xarray has only nanoseconds. Set NEW_PYTHON"
    ratios[unit] = round(float(tarn.save(a, unit).integrate("time")) / float(a.integrate("time")), 6)
print(json.dumps(ratios))
"""
done = Cluster().run(os.environ.get("NEW_PYTHON", "/usr/bin/python3"), "-c", SCRIPT)
if done.returncode or json.loads(done.stdout)["ns"] != 1:
    undecided(said(done))
ratios = json.loads(done.stdout)
verdict(
    set(ratios.values()) == {1},
    f"the integral after the save over that before, by the times' unit: {ratios}",
)
