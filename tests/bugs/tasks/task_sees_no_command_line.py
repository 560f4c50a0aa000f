"""A task has its program's command line."""

from rig import SCRATCH, Cluster, undecided, verdict

(SCRATCH / "job.py").write_text(
    """import argparse, functools
import numpy as np, tarn, xarray as xr
def options():
    parser = argparse.ArgumentParser()
    parser.add_argument("--warming", type=float, default=0)
    return parser.parse_args()
PARSED = options()
tas = tarn.save(xr.DataArray(np.full((4, 10), 10.0), dims=("time", "x")), "tas").chunk(time=1)
def applied(function):
    return xr.apply_ufunc(function, tas, dask="parallelized", output_dtypes=[float])
assert float(tarn.save(applied(lambda chunk: chunk + PARSED.warming), "control").mean()) == 14
result = applied(lambda chunk: chunk + options().warming)
assert float(result.mean().compute(scheduler="sync")) == 14
try: print(float(tarn.save(result, "warmer").mean()))
except Exception: print("refused")
"""
)
done = Cluster().run("/usr/bin/python3", "job.py", "--warming", 4)
if done.returncode:
    undecided(done.stderr[-300:])
verdict(
    done.stdout.strip() in ("14.0", "refused"),
    f"with --warming 4 the mean is 14.0, and what was saved has {done.stdout.strip()}",
)
