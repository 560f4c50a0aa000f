"""The place of a maximum over several axes, and the shift operators, have xarray's values."""


from _script import check

check(
    """
plain = xr.DataArray(np.random.default_rng(0).permutation(60).reshape(3, 4, 5), dims=("time", "lat", "lon"))
stored = tarn.save(plain, "a")
same = lambda text: np.array_equal(*(eval(text, {"a": a}).values for a in (stored, plain)))
assert same("a.argmax('time')") and same("a & 1")
seen = []
for text in "a.argmax(['lat', 'lon'])['lat']", "a.argmin(['time'])['time']", "(a >> 2) & 1", "a << 1":
    try:
        eval(text, {"a": plain})
    except TypeError:
        continue  # This xarray lacks it too.
    try:
        seen += [] if same(text) else [f"{text} is wrong"]
    except TypeError:
        seen.append(f"{text} raises")
bug("; ".join(seen)) if seen else right("they have xarray's values")
"""
)
