"""With NumPy 1, arithmetic on the maximum or one element of an integer array wraps, where xarray's does not.

Promise: docs/program/xarray.md: "Integers have NumPy's types", and it works with xarray 2023.1 and NumPy 1.
Happens: for int16 heights, `z.max() * 100` is 3392 and not 200000. For uint8 codes, `codes.max() + 1` is 0 and not 256.
Expected: what xarray gives in the same Python. With NumPy 2 both wrap, and the case passes.
How often: always, with Debian's NumPy 1.24.
Cause: python/tarn/_lazy/array.py, sample_of, stands in for a value of no axes with an array of one axis, to which NumPy 1
  applies another rule.
"""

# Open bug: expected to fail.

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
