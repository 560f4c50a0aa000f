"""Arithmetic on the maximum of an integer array wraps only where xarray's does."""


from _script import check

check(
    """
seen = []
for dtype, values, text in ("int16", [3, 2000], "x.max() * 100"), ("uint8", [3, 255], "x.max() + 1"):
    plain = xr.DataArray(np.array(values, dtype), dims="i")
    stored = tarn.save(plain, dtype)
    assert int(stored.max()) == values[1]
    with contextlib.suppress(*REFUSALS):
        got, wanted = (int(eval(text, {"x": x})) for x in (stored, plain))
        if got != wanted:
            seen.append(f"{text} of {dtype} is {got}, and in xarray {wanted}")
bug("; ".join(seen)) if seen else right("they are xarray's")
"""
)
