"""A mask whose latitudes run the other way never overwrites the other hemisphere."""


from _script import check

check(
    """
plain = xr.DataArray(np.arange(30.0).reshape(2, 5, 3), dims=("time", "lat", "lon"),
                     coords={"lat": [-60.0, -30, 0, 30, 60], "lon": [0.0, 120, 240]})
tarn.save(plain, "tas")
a = tarn.open("tas")
north = (plain.lat > 0) & (plain.lon >= 0)
assert (a[:, north] == plain.values[:, north.values]).all()
with contextlib.suppress(ValueError):
    a[...] = plain.sortby("lat", ascending=False)
assert (a[...] == plain.values).all()

try:
    a[:, north.sortby("lat", ascending=False)] = np.nan
except (ValueError, IndexError):
    right("refused") if (a[...] == plain.values).all() else bug("refused, but written")
blanked = plain.lat.values[np.isnan(a[0, :, 0])].tolist()
(right if blanked == [30, 60] else bug)(f"a mask of latitudes 30 and 60 overwrote latitudes {blanked}")
"""
)
