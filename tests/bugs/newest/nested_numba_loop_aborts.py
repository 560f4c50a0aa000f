"""In a task, one numba function with `parallel=True` may call another from its `prange`. It needs numba."""

from _in_tasks import lines_of, roomy_cluster
from rig import undecided, verdict

seen = lines_of(
    roomy_cluster(),
    """
import numba, numpy as np, tarn, xarray as xr

def energy_of_rows(is_nested):
    @numba.njit(parallel=is_nested)
    def energy(row):
        return (row * row).sum()

    @numba.njit(parallel=True)
    def each(rows):
        result = np.empty(len(rows))
        for k in numba.prange(len(rows)):
            result[k] = energy(rows[k])
        return result

    return each

wind = np.arange(120.0).reshape(12, 10)
tarn.save(xr.DataArray(wind, dims=("time", "x")), "wind")
for is_nested in False, True:
    function = energy_of_rows(is_nested)
    wanted = function(wind)
    days = tarn.open_dataarray("wind", chunks={"time": 4})
    formula = xr.apply_ufunc(function, days, input_core_dims=[["x"]], dask="parallelized", output_dtypes=[float])
    try:
        print("equal" if np.array_equal(formula.values, wanted) else "other values")
    except Exception as error:
        print(repr(error))
""",
)
if len(seen) != 2 or seen[0] != "equal":
    undecided(f"the control failed: {seen}")
verdict(
    seen[1] == "equal", f"the nested loops work in the program, and on the cluster gave: {seen[1]}"
)
