"""With chunks and flox, `resample` does no work in Python for each group.

Without flox, as on Debian 12, xarray itself takes the groups one at a time, so only the means are checked.
"""

from _field import check

check(
    """
import cProfile, importlib.util, pstats

def calls_for(hours):
    values = np.random.default_rng(0).random((2 * hours, 4))
    times = pd.date_range("1991-01-01", periods=len(values), freq="30min")
    stored = tarn.save(xr.DataArray(values, dims=("time", "cell"), coords={"time": times}), f"v{hours}")
    with cProfile.Profile() as profile:
        expect("the hourly mean", lambda: stored.chunk().resample(time="60min").mean().values, (values[::2] + values[1::2]) / 2)
    return pstats.Stats(profile).total_calls

_, few, many = map(calls_for, (10, 100, 400))
each = (many - few) // 300
(right if each < 10 or not importlib.util.find_spec("flox") else bug)(f"each group took {each} calls")
"""
)
