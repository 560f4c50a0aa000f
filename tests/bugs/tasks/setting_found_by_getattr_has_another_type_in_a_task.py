"""In a task, `getattr(config, name)` gives a value of the program's type."""

import os

from rig import SCRATCH, Cluster, undecided, verdict

(SCRATCH / "config.py").write_text(
    "tas = (0.0, 0.5)\npr = None\nLIMITS = (0.0, 0.5 + 0 * len(__name__))\n"
)
(SCRATCH / "job.py").write_text(
    """import numpy as np, tarn, xarray as xr, config
def clipped(day, limits):
    match limits:
        case (low, high) if day.max() == 1: return day.clip(low, high)
        case _: return day
def by_getattr(day, name): return clipped(day, getattr(config, name))
def by_name(day, name): return clipped(day, config.LIMITS)
days = tarn.save(xr.DataArray(np.arange(8.0)[:, None] * np.ones(4), dims=("time", "x")), "days").chunk(time=1)
def applied(function): return xr.apply_ufunc(function, days, kwargs={"name": "tas"}, dask="parallelized", output_dtypes=[float])
assert float(applied(by_getattr).compute(scheduler="sync")[1, 0]) == 0.5
assert float(tarn.save(applied(by_name), "control")[1, 0]) == 0.5
try: print(float(tarn.save(applied(by_getattr), "result")[1, 0]))
except Exception as error: print(repr(error)[:200])
"""
)
done = Cluster(3, "--threads", 1, "--memory", "1G").run(
    os.environ.get("PYTHON", "/usr/bin/python3"), "job.py"
)
if done.returncode:
    undecided(done.stderr[-300:])
verdict(
    done.stdout.strip() == "0.5",
    f"the second day is clipped to 0.5, and what was saved has {done.stdout.strip()}",
)
