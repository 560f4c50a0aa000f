"""A mean that is then differentiated, rolled, joined or accumulated has xarray's values."""


from _script import check

check(
    """
values = np.random.default_rng(0).normal(280, 10, (100, 181, 360))
plain = xr.DataArray(values, dims=("time", "lat", "lon"), coords={"lat": np.linspace(-90, 90, 181)})
tas = tarn.save(plain, "tas")
same = lambda a, b: np.isclose(a.values, b.values, rtol=1e-9, atol=1e-9, equal_nan=True)
assert same(tarn.save(tas.mean("time"), "mean").differentiate("lat"), plain.mean("time").differentiate("lat")).all()

south, north = slice(None, 91), slice(91, None)
seen = []
for name, f in {
    "differentiate": lambda d: d.mean("time").differentiate("lat"),
    "roll": lambda d: d.mean("time").roll(lat=5),
    "concat": lambda d: xr.concat([d[:, south].mean("time"), d[:, north].mean("time")], "lat"),
    "cumsum": lambda d: d.mean("time").cumsum("lat"),
    "cumsum of 70 maps": lambda d: d[:70, :6, :8].cumsum("time"),
}.items():
    try:
        if wrong := int((~same(f(tas), f(plain))).sum()):
            seen.append(f"{name} has {wrong} wrong values")
    except tarn.Error as error:
        seen.append(f"{name} raises {next((w for w in ('out of bounds', 'signal 11') if w in str(error)), error)}")
bug("; ".join(seen)) if seen else right("all five have xarray's values")
"""
)
