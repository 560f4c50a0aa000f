"""A DataArray of five axes is computed from many states of its array.

Promise: docs/program/xarray.md: "Each computation starts from the stored arrays, and sees one snapshot of them."
Happens: while another program fills a (time, level, lat, lon) array with one number at a time, the windows of
  `rolling(...).construct(...)`, read with `.values`, hold several different numbers.
Expected: one number, as with four axes (the control), or a refusal.
How often: nearly every read.
Cause: python/tarn/_lazy/array.py, LazyArray.read, reads a result of over four axes one index at a time, each with its
  own snapshot.
"""

# Open bug: expected to fail.

from _script import check

check(
    """
tarn.create("a", (6, 4, 5, 5), dims=("time", "level", "lat", "lon"))
d = tarn.open_dataarray("a")
states = lambda x: len(np.unique(x.rolling(time=2).construct("window").isel(time=slice(1, None)).values))
with meanwhile("a = tarn.open('a'); print(flush=True)\\nfor k in itertools.count(): a[...] = k"):
    assert all(states(d.isel(level=0)) == 1 for _ in range(5))
    try:
        counts = [states(d) for _ in range(10)]
    except REFUSALS as error:
        right(f"refused: {error}")
(right if max(counts) == 1 else bug)(f"each of ten reads held so many states of the array: {counts}")
"""
)
