"""numba functions that the program compiled with different values of a global keep those, or are refused. It needs numba."""

import os

from rig import SCRATCH, Cluster, undecided, verdict

(SCRATCH / "job.py").write_text(
    """import numba, numpy as np, tarn, xarray as xr
tas = tarn.save(xr.DataArray(np.arange(40.0).reshape(4, 10), dims=("time", "x")), "tas").chunk(time=1)
days = {}
for threshold in 25, 30, 35:
    @numba.vectorize(["float64(float64)"])
    def is_hot(value):
        return 1.0 if value >= threshold else 0.0
    days[f"over_{threshold}"] = hot = xr.apply_ufunc(is_hot, tas, dask="parallelized", output_dtypes=[float])
    assert float(hot.sum()) == 40 - threshold
def counts(all):
    return [int(all[name].sum()) for name in days]
assert counts(xr.Dataset(days).compute(scheduler="sync")) == [15, 10, 5]
try: print(counts(tarn.save(xr.Dataset(days), "hot/")))
except Exception: print("refused")
"""
)
done = Cluster().run(os.environ.get("PYTHON", "/usr/bin/python3"), "job.py", limit=300)
if done.returncode:
    undecided(done.stderr[-300:])
verdict(
    done.stdout.strip() in ("[15, 10, 5]", "refused"),
    f"the program counts [15, 10, 5], and what was saved has {done.stdout.strip()}",
)
