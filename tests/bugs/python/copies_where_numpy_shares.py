"""A change in place reaches all that it would in NumPy, or raises."""

from _script import check

check(
    """
plain = xr.DataArray([1.0, 2, 3])
stored, faults = tarn.save(plain, "a"), []
for statements in "np.add.at(a.values, [0], 1); b = a", "m = a.mean(); b = m.copy(deep=False); m -= 1", "b = xr.dot(a); a -= 1":
    scopes = [{"a": one.copy(), "np": np, "xr": xr} for one in (plain, stored)]
    with contextlib.suppress(*REFUSALS):
        for scope in scopes:
            exec(statements, scope)
        if not scopes[0]["b"].equals(tarn.load(scopes[1]["b"])):
            faults.append(statements)
bug(faults) if faults else right("each is as in NumPy, or raises")
"""
)
