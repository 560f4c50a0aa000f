"""`differentiate` along a coordinate of integers has xarray's values."""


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
