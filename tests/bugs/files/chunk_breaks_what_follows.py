"""After `.chunk(...)`, operations give the answers that they give without it."""

from _field import check

check(
    """
plain = xr.DataArray(np.arange(12.0).reshape(6, 2) ** 2, dims=("time", "x"))
chunked = tarn.save(plain, "v").chunk({"time": 3})
expect("std", lambda: chunked.std("time").values, plain.std("time"))
expect("a rolling mean", lambda: chunked.rolling(time=2).mean().values, plain.rolling(time=2).mean())
right("chunk changes nothing")
"""
)
