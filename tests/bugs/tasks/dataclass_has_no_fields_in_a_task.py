"""A dataclass of the program's has its fields in a task."""

from rig import SCRATCH, Cluster, undecided, verdict

(SCRATCH / "job.py").write_text(
    """import dataclasses
import numpy as np, tarn, xarray as xr
@dataclasses.dataclass
class Parameters:
    base: float
    cap: float
def degree_days(tas, base=10.0, cap=30.0):
    return np.clip(tas, base, cap) - base
def unpacked(tas, parameters):
    return degree_days(tas, **dataclasses.asdict(parameters))
def by_name(tas, parameters):
    return degree_days(tas, parameters.base, parameters.cap)
tas = tarn.save(xr.DataArray(np.full((4, 10), 20.0), dims=("time", "x")), "tas").chunk(time=1)
def days(function):
    return xr.apply_ufunc(function, tas, kwargs={"parameters": Parameters(5, 25)}, dask="parallelized", output_dtypes=[float])
assert float(days(unpacked).mean().compute(scheduler="sync")) == 15
assert float(tarn.save(days(by_name), "control").mean()) == 15
try: print(float(tarn.save(days(unpacked), "days").mean()))
except Exception as error: print(repr(error))
"""
)
done = Cluster().run("/usr/bin/python3", "job.py")
if done.returncode:
    undecided(done.stderr[-300:])
verdict(
    done.stdout.strip() == "15.0",
    f"20 degrees are 15.0 above the base of 5, and the saved mean is {done.stdout.strip()}",
)
