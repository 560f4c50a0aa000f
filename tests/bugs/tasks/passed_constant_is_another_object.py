"""A constant of the program's module that is passed to a task is still that constant."""

from rig import SCRATCH, Cluster, undecided, verdict

(SCRATCH / "units.py").write_text(
    """class Unit:
    def __init__(self, name):
        self.name = name
KELVIN, CELSIUS = Unit("K"), Unit("degC")
OFFSETS = {CELSIUS: 273}
def to_kelvin(values, unit):
    return values + OFFSETS.get(unit, 0)
"""
)
(SCRATCH / "job.py").write_text(
    """import numpy as np, tarn, units, xarray as xr
tas = tarn.save(xr.DataArray(np.full((4, 10), 10.0), dims=("time", "x")), "tas").chunk(time=1)
def converted(function, **options):
    return xr.apply_ufunc(function, tas, kwargs=options, dask="parallelized", output_dtypes=[float])
assert float(tarn.save(converted(lambda chunk: units.to_kelvin(chunk, units.CELSIUS)), "control").mean()) == 283
result = converted(units.to_kelvin, unit=units.CELSIUS)
assert float(result.mean().compute(scheduler="sync")) == 283
try: print(int(tarn.save(result, "kelvin").mean()))
except Exception: print("refused")
"""
)
done = Cluster().run("/usr/bin/python3", "job.py")
if done.returncode:
    undecided(done.stderr[-300:])
verdict(
    done.stdout.strip() in ("283", "refused"),
    f"10 degC is 283 K in the program, and what was saved has {done.stdout.strip()}",
)
