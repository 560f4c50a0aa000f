"""Durations and dates that were given another unit, as the manual advises, have xarray's means and quotients."""

from _script import check

check(
    """
DAY = np.timedelta64(1, "D")
lengths = xr.DataArray((np.array([70, 140, 211]) * DAY).astype("m8[ns]"), dims="year")
starts = np.datetime64("2020-01-01T06", "ns") + lengths
both = {"length": (lengths, tarn.save(lengths, "length")), "start": (starts, tarn.save(starts, "start"))}
seen = []
for name, formula in (
    ("length", "(a.astype('m8[us]') / 7).mean() / DAY"),
    ("start", "(a.astype('M8[D]').mean() - np.datetime64('2020-01-01')) / DAY"),
    ("length", "(a.astype('m8[D]') / 2)[-1] / DAY"),
):
    plain, stored = both[name]
    value = lambda a, text=formula: float(eval(text, globals() | {"a": a}))
    in_ns = formula.replace("[us]", "[ns]").replace("[D]", "[ns]")
    assert np.isclose(value(stored, in_ns), value(plain, in_ns)) and value(tarn.load(stored)) == value(plain)
    if not np.isclose(value(stored), value(plain)):
        seen.append(f"{formula} is {value(stored):.5g}, not {value(plain):.5g}")
bug("; ".join(seen)) if seen else right("all three have xarray's values")
"""
)
