"""A write through np.asarray reaches the DataArray, or raises.

Cause: NumPy's ufunc.at ignores the read-only flag. See journal/bugs/lazy-arrays-passed-for-numpys.md.
"""

from _script import check

check(
    """
a = tarn.save(xr.DataArray([1.0, 2, 3]), "a")
try:
    np.add.at(np.asarray(a), [0], 1)
except REFUSALS as error:
    right(error)
(right if a[0] == 2 else bug)(f"the element is {float(a[0])}")
"""
)
