"""`tarn.save` of a Dataset stores all its variables and coordinates, or refuses."""


from _script import check

check(
    """
plain = xr.Dataset(
    {"anomaly": ("lat", [1.0, 2]), "normal": ("lat", [280.0, 290]), "lat_bnds": (("lat", "side"), [[0.0, 1], [1, 2]])},
    {"lat": ("lat", [0.5, 1.5], {"bounds": "lat_bnds"})},
)
lost = lambda data, name: sorted(set(data.variables) - set(tarn.save(data, name).variables))
assert not lost(plain, "control")
noted = plain.assign(normal=plain.normal.assign_attrs(climatology="the normal of 1991 to 2020"))
seen = []
for name, data in {"noted": noted, "bounded": xr.decode_cf(plain, decode_coords="all")}.items():
    with contextlib.suppress(*REFUSALS):
        seen += lost(data, name)
bug(f"saves that returned had left out {seen}") if seen else right("all was saved, or refused")
"""
)
