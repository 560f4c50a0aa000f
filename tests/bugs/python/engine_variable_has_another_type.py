"""xarray's assert_equal refuses a Variable from the `tarn` engine.

Promise: docs/program/python.md, the engine "opens an array as xarray does a file".
Cause: python/tarn/_xarray.py, VariableWithOwnKeys, is a subclass, and assert_equal compares types.
"""

# Open bug: expected to fail.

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
