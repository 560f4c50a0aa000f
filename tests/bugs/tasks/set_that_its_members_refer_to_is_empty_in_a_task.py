"""A set whose members refer back to it has them all in a task."""

import os

from rig import SCRATCH, Cluster, undecided, verdict

(SCRATCH / "job.py").write_text(
    """import numpy as np, tarn, xarray as xr
class Gauge:
    def __init__(self, bias, network): self.bias, self.network = bias, network
AS_SET, AS_LIST = set(), []
for bias in 1, 2, 3:
    AS_SET.add(Gauge(bias, AS_SET))
    AS_LIST.append(Gauge(bias, AS_LIST))
def by_set(day): return day + sum(one.bias for one in AS_SET) if day.max() == 1 else day
def by_list(day): return day + sum(one.bias for one in AS_LIST) if day.max() == 1 else day
days = tarn.save(xr.DataArray(np.arange(8.0)[:, None] * np.ones(4), dims=("time", "x")), "days").chunk(time=1)
def applied(function): return xr.apply_ufunc(function, days, dask="parallelized", output_dtypes=[float])
assert float(applied(by_set).compute(scheduler="sync")[1, 0]) == 7
assert float(tarn.save(applied(by_list), "control")[1, 0]) == 7
try: print(float(tarn.save(applied(by_set), "result")[1, 0]))
except Exception as error: print(repr(error)[:200])
"""
)
done = Cluster(3, "--threads", 1, "--memory", "1G").run(
    os.environ.get("PYTHON", "/usr/bin/python3"), "job.py"
)
if done.returncode:
    undecided(done.stderr[-300:])
verdict(
    done.stdout.strip() == "7.0",
    f"the second day is 7.0, and what was saved has {done.stdout.strip()}",
)
