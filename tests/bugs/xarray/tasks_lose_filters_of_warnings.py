"""A task has its program's filters for any class of warnings, so it rejects the fits that the program would."""

from _user_script import script
from rig import Cluster, undecided, verdict

seen = script(
    Cluster(),
    """
import warnings
from scipy.optimize import OptimizeWarning, curve_fit
def slope(series):
    try:
        return curve_fit(lambda x, a, b: a * x + b, [1, 2], series)[0][0]
    except OptimizeWarning:
        return np.nan
chunks = tarn.save(field(times=2)[:, :2, :2], "tas").chunk({"lat": 1})
slopes = xr.apply_ufunc(slope, chunks, input_core_dims=[["time"]], vectorize=True, dask="parallelized", output_dtypes=[float])
def kept(category):
    with warnings.catch_warnings():
        warnings.filterwarnings("error", "Covariance", category)
        return [int(one.count()) for one in (slopes.compute(scheduler="sync"), tarn.save(slopes, "slopes", mode="w"))]
say(control=kept(UserWarning), scipys=kept(OptimizeWarning))
""",
)
if seen["control"] != [0, 0]:
    undecided(str(seen))
verdict(
    seen["scipys"] == [0, 0], f"bad fits that were kept, [in the program, on the cluster]: {seen}"
)
