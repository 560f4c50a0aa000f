"""A task finds what the program's `functools.cache` holds."""

from rig import SCRATCH, Cluster, undecided, verdict

(SCRATCH / "indices.py").write_text(
    """import functools, types
PLAIN = types.SimpleNamespace(hot=25)
@functools.cache
def settings():
    return types.SimpleNamespace(hot=25)
def hot_days(tas):
    return 1.0 * (tas >= settings().hot)
def plain_hot_days(tas):
    return 1.0 * (tas >= PLAIN.hot)
"""
)
(SCRATCH / "job.py").write_text(
    """import indices, numpy as np, tarn, xarray as xr
indices.settings().hot = indices.PLAIN.hot = 35
tas = tarn.save(xr.DataArray(np.arange(40.0).reshape(4, 10), dims=("time", "x")), "tas").chunk(time=1)
def applied(function):
    return xr.apply_ufunc(function, tas, dask="parallelized", output_dtypes=[float])
assert float(tarn.save(applied(indices.plain_hot_days), "control").sum()) == 5
assert float(applied(indices.hot_days).sum().compute(scheduler="sync")) == 5
try: print(int(tarn.save(applied(indices.hot_days), "hot").sum()))
except Exception: print("refused")
"""
)
done = Cluster().run("/usr/bin/python3", "job.py")
if done.returncode:
    undecided(done.stderr[-300:])
verdict(
    done.stdout.strip() in ("5", "refused"),
    f"5 values reach the program's limit, and the saved count is {done.stdout.strip()}",
)
