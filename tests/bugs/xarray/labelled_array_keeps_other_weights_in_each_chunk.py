"""A draw from the program's generator that is kept in an xarray object is the same in all chunks, or is refused."""

from _tasks import check

check(
    """
rng, weight = np.random.default_rng(1), xr.DataArray([0.0])

def weighted(chunk):
    if chunk.size and not weight[0]:
        weight[0] = rng.random()
    return chunk * float(weight[0])

try:
    seen = set(each(weighted, in_days(np.ones((12, 8)))).values.flat)
except RuntimeError as error:
    (right if "generator" in str(error) else undecided)(str(error))
(right if len(seen) == 1 else bug)(f"12 days have {len(seen)} different weights")
"""
)
