"""A class whose object a task has returned still follows its module's globals."""

from rig import SCRATCH, Cluster, undecided, verdict

(SCRATCH / "model.py").write_text(
    """WARMING = 0
class Fit:
    def __init__(self, tas):
        self.normal = float(tas.mean())
    def projected(self, tas):
        return tas - self.normal + WARMING
"""
)
(SCRATCH / "job.py").write_text(
    """import sys
import dask, model, numpy as np, tarn, xarray as xr
tas = tarn.save(xr.DataArray(np.full((4, 10), 10.0), dims=("time", "x")), "tas", mode="w")
fit = dask.delayed(model.Fit)(tas.chunk(time=1).data).compute(scheduler=sys.argv[1] or None)
means = []
for model.WARMING in 1, 2, 4:
    result = xr.apply_ufunc(fit.projected, tas.chunk(time=1), dask="parallelized", output_dtypes=[float])
    means.append(int(tarn.save(result, f"warmer-{model.WARMING}", mode="w").mean()))
print(means)
"""
)
cluster = Cluster()
control, done = (cluster.run("/usr/bin/python3", "job.py", scheduler) for scheduler in ("sync", ""))
if done.returncode or control.stdout.strip() != "[1, 2, 4]":
    undecided(control.stdout + control.stderr[-200:] + done.stderr[-300:])
verdict(
    done.stdout.strip() == "[1, 2, 4]",
    f"the scenarios' means are [1, 2, 4], and those that were saved are {done.stdout.strip()}",
)
