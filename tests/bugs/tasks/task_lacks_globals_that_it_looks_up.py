"""A task finds a global of its module by a computed name."""

from rig import SCRATCH, Cluster, undecided, verdict

(SCRATCH / "offsets.py").write_text(
    """OFFSET_tas = 2.0
def corrected(values, name):
    return values - globals().get(f"OFFSET_{name}", 0)
"""
)
(SCRATCH / "job.py").write_text(
    """import numpy as np, offsets, tarn, xarray as xr
tas = tarn.save(xr.DataArray(np.full((4, 10), 10.0), dims=("time", "x")), "tas").chunk(time=1)
def applied(function):
    return xr.apply_ufunc(function, tas, kwargs={"name": "tas"}, dask="parallelized", output_dtypes=[float])
assert float(tarn.save(applied(lambda values, name: offsets.corrected(values, name)), "control").mean()) == 8
assert float(applied(offsets.corrected).mean().compute(scheduler="sync")) == 8
try: print(float(tarn.save(applied(offsets.corrected), "corrected").mean()))
except Exception: print("refused")
"""
)
done = Cluster().run("/usr/bin/python3", "job.py")
if done.returncode:
    undecided(done.stderr[-300:])
verdict(
    done.stdout.strip() in ("8.0", "refused"),
    f"the corrected mean is 8.0 in the program, and what was saved has {done.stdout.strip()}",
)
