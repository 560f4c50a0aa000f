"""`xr.apply_ufunc` runs a function that expects NumPy's arrays."""

from _field import check

check(
    """
def second_smallest(series):
    series = series.copy()
    series.sort(axis=-1)
    return series[..., 1]

stored = tarn.save(xr.DataArray([[5.0, 1], [3, 9], [4, 2]], dims=("time", "cell")), "v")
options = dict(input_core_dims=[["time"]], dask="parallelized", output_dtypes=[float])
expect("the second smallest", lambda: xr.apply_ufunc(second_smallest, stored, **options).values, [4, 2])
right("4 and 2")
"""
)
