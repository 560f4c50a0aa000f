"""A package's import on a node doesn't overrule the program's filters of warnings."""

from rig import SCRATCH, Cluster, undecided, verdict

(SCRATCH / "job.py").write_text(
    """import sys, warnings
import numpy as np, tarn, xarray as xr
from scipy import special
warnings.simplefilter("error", special.SpecialFunctionWarning)
warnings.simplefilter("error", RuntimeWarning)
def by_scipy(value):
    try:
        with special.errstate(all="warn"):
            return special.gammaln(value)
    except special.SpecialFunctionWarning:
        return np.nan
def by_numpy(value):
    try: return np.log(value)
    except RuntimeWarning: return np.nan
rain = tarn.save(xr.DataArray(np.arange(8.0) % 2, dims="x"), "rain", mode="w").chunk(x=2)
result = xr.apply_ufunc(globals()[sys.argv[1]], rain, vectorize=True, dask="parallelized", output_dtypes=[float])
assert int(result.count().compute(scheduler="sync")) == 4
try: print(int(tarn.save(result, "result", mode="w").count()))
except Exception as error: print(repr(error))
"""
)
cluster = Cluster()
control, done = (
    cluster.run("/usr/bin/python3", "job.py", function) for function in ("by_numpy", "by_scipy")
)
if done.returncode or control.stdout.strip() != "4":
    undecided(control.stdout + control.stderr[-200:] + done.stderr[-300:])
verdict(
    done.stdout.strip() == "4",
    f"the program keeps 4 values of 8, and what was saved has {done.stdout.strip()}",
)
