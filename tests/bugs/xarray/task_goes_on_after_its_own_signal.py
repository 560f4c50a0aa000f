"""If C code in a task stops itself with `raise(SIGTERM)`, the program gets an exception and nothing is saved."""

from _user_script import script
from rig import Cluster, verdict

seen = script(
    Cluster(),
    """
def gives_up(chunk):
    import ctypes, signal
    ctypes.CDLL(None)["raise"](int(signal.SIGTERM))
    return np.zeros_like(chunk)
tarn.save(field(), "v")
days = tarn.open_dataarray("v", chunks={"time": 2})
try:
    tarn.save(xr.apply_ufunc(gives_up, days, dask="parallelized", output_dtypes=[float]), "result")
    say(right=False, saw="it was saved")
except Exception as error:
    say(right=not tarn.names("result"), saw=repr(error))
""",
)
verdict(seen["right"], seen["saw"])
