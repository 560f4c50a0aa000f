"""Large integers in a list are rounded on their way into an array of 64-bit integers.

Promise: docs/program/python.md: "Writes are stricter than NumPy's: a value that an integer array can't hold exactly raises
  ValueError". These it can hold, and NumPy stores them exactly.
Happens: `a[:] = [2**63 + 1, 5]` stores 2**63 in a uint64 array, and `[2**53 + 1, 0.0]` stores 2**53 in an int64 one.
Expected: the numbers that were given, or a refusal. The control gives them as an array of the right type.
How often: always.
Cause: python/tarn/_array.py, unmasked, lets NumPy choose float64 for the list, and _converted checks only what is left.
"""

# Open bug: expected to fail.

from _script import check

check(
    """
seen = []
for dtype, given in ("uint64", [2**63 + 1, 5]), ("int64", [2**53 + 1, 0.0]):
    a = tarn.create(dtype, 2, dtype)
    a[:] = np.array([int(one) for one in given], dtype)
    assert a[:].tolist() == given
    with contextlib.suppress(*REFUSALS):
        a[:] = given
    if a[:].tolist() != given:
        seen.append(f"{given} was stored in {dtype} as {a[:].tolist()}")
bug("; ".join(seen)) if seen else right("stored exactly, or refused")
"""
)
