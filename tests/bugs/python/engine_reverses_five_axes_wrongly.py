"""With engine="tarn", a reversed and strided slice of an array of five axes has the elements that its coordinates name."""

from _script import check

check(
    """
lat = np.arange(90.0, -90, -30)
plain = xr.DataArray(lat, {"lat": lat}, "lat").expand_dims(member=2, time=2, level=2).expand_dims(lon=2, axis=-1)
tarn.save(plain, "five")
tarn.save(plain[0], "four")
thinned = lambda a: a.isel(lat=slice(None, None, -3))
holds = lambda a: bool((tarn.load(thinned(a)) == thinned(a).lat).all())
assert holds(tarn.open_dataarray("five")) and holds(xr.open_dataarray("four", engine="tarn"))
got = thinned(xr.open_dataarray("five", engine="tarn")).load()
if not (got == got.lat).all():
    bug(f"latitudes {got.lat.values} have the values of {got.values[0, 0, 0, :, 0]}")
right("each latitude has its own values")
"""
)
