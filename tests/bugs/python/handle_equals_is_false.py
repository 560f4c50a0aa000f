"""`a == 0` on a tarn.Array compares the elements, or raises. It is never a silent False."""

from _script import check

check(
    """
values = np.array([0.0, -999, 3, 0])
a, b = tarn.create("a", 4), tarn.create("b", 4)
a[:] = b[:] = values
assert np.sum(a[...] == 0) == 2, "the control"
assert b in [None, a, b] and b not in [a] and a != b and {a: 1, b: 2}[b] == 2
assert (a == np.float64(0)).sum() == (a != values * 0).sum() == 2
faults = []
for what, work in {
    "np.sum(a == 0)": lambda a, b: np.sum(a == 0),
    "np.where(a == -999, nan, a)": lambda a, b: np.where(a == -999, np.nan, a),
    "np.count_nonzero(a != 0)": lambda a, b: np.count_nonzero(a != 0),
    "np.all(a == b)": lambda a, b: np.all(a == b),
}.items():
    with contextlib.suppress(TypeError):
        got, wanted = work(a, b), work(values, values)
        if not np.array_equal(got, wanted, equal_nan=True):
            faults.append(f"{what} is {got}, not {wanted}")
bug("; ".join(faults)) if faults else right("they agree with NumPy, or raise")
"""
)
