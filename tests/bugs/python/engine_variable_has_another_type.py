"""xarray's assert_equal takes a Variable from the `tarn` engine for a plain one."""

from _script import check

check(
    """
data = xr.DataArray(np.ones((2, 3)), dims=("y", "x"))
tarn.save(data, "a")
opened = xr.open_dataset("tarn://a", engine="tarn")["a"].variable
try:
    xr.testing.assert_equal(opened, data.variable)
except AssertionError:
    bug(f"a {type(opened).__name__} is not equal to a Variable of the same values")
right("they are equal")
"""
)
