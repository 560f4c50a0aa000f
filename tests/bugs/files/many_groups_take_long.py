"""With chunks, `resample` does hardly more work in Python for each group than it does on Dask's own arrays.

With flox that is none at all, so `./run test-newest` runs this too. Without it, xarray takes the groups one at a time.
"""

from _field import check

check(
    """
import cProfile, pstats

def calls_for(hours, keep):
    values = np.random.default_rng(0).random((2 * hours, 4))
    times = pd.date_range("1991-01-01", periods=len(values), freq="30min")
    kept = keep(xr.DataArray(values, dims=("time", "cell"), coords={"time": times}), f"v{hours}")
    with cProfile.Profile() as profile:
        expect("the hourly mean", lambda: kept.chunk().resample(time="60min").mean().values, (values[::2] + values[1::2]) / 2)
    return pstats.Stats(profile).total_calls

def calls_for_each_group(keep):
    _, few, many = (calls_for(hours, keep) for hours in (10, 100, 400))
    return (many - few) // 300

ours, dasks = calls_for_each_group(tarn.save), calls_for_each_group(lambda plain, _: plain)
(right if ours < 1.1 * dasks + 10 else bug)(f"each group took {ours} calls, and {dasks} on Dask's own array")
"""
)
