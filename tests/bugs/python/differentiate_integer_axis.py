"""`differentiate` along a coordinate of integers, such as pressure levels, gives wrong numbers and wrong signs.

Promise: docs/program/xarray.md lists `differentiate`, with xarray's answers to 1e-12.
Happens: d(level)/d(level), which is 1, comes to -1.38 on int32 levels in Pa, and to -31 on int16 levels in hPa.
Expected: 1, as in xarray, and as on the same levels in float64 (the control).
How often: always, where the product of two uneven steps overflows the coordinate's type.
Cause: python/tarn/_lazy/calculus.py, gradient, does its arithmetic on the steps in the coordinate's own type. NumPy
  converts integers to float64 first.
"""

# Open bug: expected to fail.

from _script import check

check(
    """
def slope(levels, dtype):
    plain = xr.DataArray(np.array(levels, float), dims="level", coords={"level": np.array(levels, dtype)})
    assert np.allclose(plain.differentiate("level"), 1)
    tarn.remove("p")
    return tarn.save(plain, "p").differentiate("level").values

seen = []
for levels, dtype in ([1000, 5000, 20000, 50000, 85000, 100000], "int32"), ([1000, 850, 700, 500, 250, 100], "int16"):
    assert np.allclose(slope(levels, "float64"), 1)
    with contextlib.suppress(TypeError):
        if not np.allclose(got := slope(levels, dtype), 1):
            seen.append(f"{got.round(2).tolist()} on {dtype} levels")
bug("a slope of 1 came to " + " and ".join(seen)) if seen else right("the slope is 1")
"""
)
