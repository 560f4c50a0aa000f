"""A mask whose latitudes run the other way overwrites the other hemisphere.

Promise: docs/program/python.md: "a DataArray or tarn.Array is lined up by its own [names], as in xarray, and so is a mask
  in a key. Other names, or other values of an axis's coordinate, raise ValueError."
Happens: `a[:, mask] = np.nan`, with a mask of the north on descending latitudes and an array on ascending ones, destroys
  the south and leaves the north, with no error. `a[:, mask]` reads the south.
Expected: ValueError and nothing written, as for values (the control), or the cells that the mask names.
How often: always.
Cause: python/tarn/_selection.py, Selection.__init__, lines a mask up by its names only. check_coordinate is called only
  for the values, in Array._aligned.
"""

# Open bug: expected to fail.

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
