"""Operations that the manual lists raise TypeError: the place of a maximum over several axes, and the shift operators.

Promise: docs/program/xarray.md, "What runs there": "the operators", and `argmin` and `argmax` "along any axes".
Happens: `tas.argmax(["lat", "lon"])`, and even `tas.argmax(["time"])`, say that numpy.unravel_index does not run on the cluster.
  With an xarray that has shifts, as 2026.9 does, `flags << 1` says so of left_shift.
Expected: xarray's values. `argmax("time")` and `flags & 1` are the controls.
How often: always.
Cause: python/tarn/_lazy has no unravel_index, and src/caller/dynamic/expressions/operations.cpp has no shifts.
"""

# Open bug: expected to fail.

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
