"""A write through np.asarray reaches the DataArray's graph, or raises.

Cause: before 2.5.5, NumPy's ufunc.at ignores the read-only flag, and a graph did not look for such writes.
"""

from _script import check

check(
    """
a = tarn.save(xr.DataArray([1.0, 2, 3]), "a")
try:
    np.add.at(np.asarray(a), [0], 1)
    total = float(a.chunk().sum().compute())
except REFUSALS as error:
    right(error)
(right if total == 7 else bug)(f"the sum is {total}")
"""
)
