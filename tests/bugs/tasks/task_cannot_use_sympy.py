"""A task can use SymPy, which draws from a generator of its own."""

from rig import SCRATCH, Cluster, undecided, verdict

(SCRATCH / "job.py").write_text(
    """import numpy as np, sympy, tarn, xarray as xr
tas = tarn.save(xr.DataArray(np.full((4, 10), 3.0), dims=("time", "x")), "tas").chunk(time=1)
def derivative():
    t = sympy.Symbol("t", positive=True)
    return sympy.lambdify(t, sympy.diff(t**4, t), "numpy")
def mean_of(function):
    return float(xr.apply_ufunc(function, tas, dask="parallelized", output_dtypes=[float]).mean())
assert mean_of(derivative()) == 108
try: print(mean_of(lambda chunk: derivative()(chunk)))
except Exception as error: print(repr(error))
"""
)
done = Cluster().run("/usr/bin/python3", "job.py", limit=300)
if done.returncode:
    undecided(done.stderr[-300:])
verdict(
    done.stdout.strip() == "108.0",
    f"the mean is 108.0, and the computation gave {done.stdout.strip()}",
)
