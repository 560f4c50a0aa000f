"""`ffill` works on an array of the cluster's, and still on one that has nothing to do with Tarn."""

from _field import check

check(
    """
plain = xr.DataArray([1, np.nan, np.nan, np.nan, 5], dims="time")
stored = tarn.save(plain, "v")
wanted = [1, 1, 1, np.nan, 5]
expect("ffill of a plain array", lambda: plain.ffill("time", limit=2).values, wanted)
expect("ffill", lambda: stored.chunk().ffill("time", limit=2).values, wanted)
right("the gap is filled")
"""
)
