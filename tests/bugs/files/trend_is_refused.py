"""`polyfit` gives a map of linear trends, and leaves out a missing year."""

from _field import check

check(
    """
years = np.arange(10.0)
values = np.outer(years, [2, -1]) + 280
values[3, 0] = np.nan
stored = tarn.save(xr.DataArray(values, dims=("year", "x"), coords={"year": years}), "v")
expect("the slope", lambda: stored.chunk().polyfit("year", 1).polyfit_coefficients.sel(degree=1).values, [2, -1])
right("2 and -1")
"""
)
