"""Replacing a growing array of three values by a long series doesn't make a block of each value."""

from rig import Cluster, undecided, verdict

done = Cluster().python(
    """
import time, numpy as np, tarn, xarray as xr
for name, dim in ("control", None), ("growing", "t"):
    tarn.save(xr.DataArray(np.ones(3), dims="t"), name, append_dim=dim)
    start = time.time()
    assert tarn.save(xr.DataArray(np.ones(60000), dims="t"), name, mode="w").mean() == 1
    print(round(time.time() - start, 2), tarn.open(name).block[0])
"""
)
if done.returncode:
    undecided(done.stderr[-300:])
plain, _, growing, block = map(float, done.stdout.split())
verdict(
    growing < 10 * plain or block > 1,
    f"a save and a mean of 60,000 values took {growing} s in blocks of {block}, and {plain} s if the old array didn't grow",
)
