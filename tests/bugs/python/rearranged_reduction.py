"""A mean that is then differentiated, rolled or joined along its rows has whole rows of wrong numbers.

Promise: docs/program/xarray.md lists `differentiate`, `roll`, `xr.concat` and `cumsum`, with xarray's answers to 1e-12.
Happens: on a 1-degree grid, `tas.mean("time").differentiate("lat")`, `.roll(lat=5)` and a `concat` of two regions' means
  each have one latitude of wrong values, with no error. `tas.mean("time").cumsum("lat")` raises "out of bounds", and a
  plain `cumsum("time")` of 65 to 72 maps crashes the worker with a segmentation fault.
Expected: xarray's values. The control saves the mean first.
How often: always for these shapes. It needs a tile of which exactly one row lies in one part of a join.
Cause: src/caller/dynamic/expressions/evaluate.cpp, evaluate_join, gives a part of one row `along.down`, where
  Lanes::Axis::down must be 0. folds.cpp, term_by_term, then uses the rows for terms, so term k is read from latitude + k.
"""

# Open bug: expected to fail.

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
