"""A DataArray of five axes is computed from one snapshot."""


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
