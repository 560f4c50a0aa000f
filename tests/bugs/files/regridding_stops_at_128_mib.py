"""`interp` takes an input that is too large to be read into Python unasked."""

from _field import check

check(
    """
tarn.create("zeros", (400, 180, 360), dims=("time", "lat", "lon"))
zeros = tarn.open_dataarray("zeros").assign_coords(lat=np.arange(180.0), lon=np.arange(360.0))
plane = zeros + zeros.lat + 2 * zeros.lon
lat, lon = np.arange(1, 179, 10.5), np.arange(1, 359, 10.5)
expect("the coarse mean", lambda: plane.chunk().interp(lat=lat, lon=lon).mean("time").values, lat[:, None] + 2 * lon)
right("it is interpolated")
"""
)
