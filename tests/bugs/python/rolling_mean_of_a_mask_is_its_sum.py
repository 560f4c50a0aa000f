"""A rolling mean of a mask, or a long one of bytes, is a mean, as it is for the same values in plain xarray."""

from _script import check

check(
    """
random = np.random.default_rng(0)
rain = xr.DataArray(random.gamma(1, 2, (400, 3)), dims=("time", "x"))
cloud = xr.DataArray(random.integers(0, 101, (400, 3)).astype("uint8"), dims=("time", "x"))
pairs = {"rain": (rain, tarn.save(rain, "rain")), "cloud": (cloud, tarn.save(cloud, "cloud"))}
seen = []
for name, prepare, days in ("rain", lambda a: a > 1, 30), ("cloud", lambda a: a, 365):
    plain, stored = map(prepare, pairs[name])
    true = plain.values[-days:].mean(0)
    last = lambda a: a.rolling(time=days).mean().values[-1]
    assert np.allclose(last(plain), true), "plain xarray is wrong too. Is bottleneck installed?"
    assert np.allclose(last(stored.astype(float)), true) and np.allclose(last(tarn.load(stored)), true)
    if not np.allclose(got := last(stored), true):
        seen.append(f"the {days}-day mean of {name} ({stored.dtype}) is {got[0]:.4g}, not {true[0]:.4g}")
bug("; ".join(seen)) if seen else right("both are means")
"""
)
