"""A task can use a module of the program's that has loaded a C library by ctypes."""

from rig import SCRATCH, Cluster, undecided, verdict

LOAD = 'lib = ctypes.CDLL("libm.so.6"); lib.cbrt.restype, lib.cbrt.argtypes = ctypes.c_double, [ctypes.c_double]'
USE = "return np.vectorize(lib.cbrt)(values)"
(SCRATCH / "wrapped.py").write_text(
    f"import ctypes, numpy as np\n{LOAD}\ndef root(values):\n    {USE}\n"
)
(SCRATCH / "late.py").write_text(
    f"import ctypes, numpy as np\ndef root(values):\n    {LOAD}\n    {USE}\n"
)
(SCRATCH / "job.py").write_text(
    """import late, numpy as np, tarn, wrapped, xarray as xr
volume = tarn.save(xr.DataArray(np.full((4, 10), 8.0), dims=("time", "x")), "volume").chunk(time=1)
def within(values):
    import wrapped
    return wrapped.root(values)
def at_the_top(values):
    return wrapped.root(values)
def outcome(function):
    result = xr.apply_ufunc(function, volume, dask="parallelized", output_dtypes=[float])
    assert float(result.mean().compute(scheduler="sync")) == 2
    try: return str(float(result.mean()))
    except Exception as error: return repr(error)[:80]
assert outcome(late.root) == "2.0"
print(outcome(within), outcome(at_the_top), sep="\\n")
"""
)
done = Cluster().run("/usr/bin/python3", "job.py")
if done.returncode:
    undecided(done.stderr[-300:])
within, at_the_top = done.stdout.splitlines()
verdict(
    "2.0" in (within, at_the_top),
    f"an import in the task gave {within}, and one at the top gave {at_the_top}",
)
