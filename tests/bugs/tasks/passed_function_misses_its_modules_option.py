"""A function that is passed to a task sees an option that the task has set in its module."""

from rig import SCRATCH, Cluster, undecided, verdict

(SCRATCH / "physics.py").write_text(
    """import contextlib
UNITS = "K"
@contextlib.contextmanager
def units(name):
    global UNITS
    before, UNITS = UNITS, name
    try: yield
    finally: UNITS = before
def frost(tas):
    return 1.0 * (tas < (273.15 if UNITS == "K" else 0))
"""
)
(SCRATCH / "job.py").write_text(
    """import numpy as np, physics, tarn, xarray as xr
tarn.save(xr.DataArray(np.arange(-20.0, 20).reshape(4, 10), dims=("time", "x")), "tas")
tas = tarn.open_dataarray("tas", chunks={"time": 1})
def given(chunk, index):
    with physics.units("degC"):
        return index(chunk)
def named(chunk):
    with physics.units("degC"):
        return physics.frost(chunk)
def days(function, **options):
    return xr.apply_ufunc(function, tas, kwargs=options, dask="parallelized", output_dtypes=[float])
assert float(days(given, index=physics.frost).sum().compute(scheduler="sync")) == 20
assert float(tarn.save(days(named), "control").sum()) == 20
try: print(int(tarn.save(days(given, index=physics.frost), "frost").sum()))
except Exception: print("refused")
"""
)
done = Cluster().run("/usr/bin/python3", "job.py")
if done.returncode:
    undecided(done.stderr[-300:])
verdict(
    done.stdout.strip() in ("20", "refused"),
    f"20 of 40 values are below zero, and the saved count is {done.stdout.strip()}",
)
