"""`tarn.save` of a Dataset returns as usual, but has left out some of its variables and coordinates.

Promise: docs/program/xarray.md: `save` stores data "with its coordinates and attributes", and "a Dataset's variables are saved
  in turn".
Happens: a variable is saved nowhere if its own attribute `climatology` has its name as a word. Cell bounds are lost if they are
  coordinates, as `decode_coords="all"` and `set_coords` make them. There is no error or warning.
Expected: all of them, or a refusal. Without that attribute, and as variables, they are saved (the control).
How often: always.
Cause: python/tarn/_datasets.py, save, takes a variable for a mere note if any variable names it, even itself, and keeps only the
  coordinates of `data[[key, *notes]]`. Nothing checks that everything has found a place.
"""

# Open bug: expected to fail.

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
