"""`tas.values[key] = x` changes tas, as in xarray, or raises, as `tas[key] = x` does."""

from _script import check

check(
    """
local = xr.DataArray([1.0, -999, 3, 5], dims="time")
remote, faults = tarn.save(local, "pr"), []

def cleaned_mean(pr):
    pr.values[pr.values < 0] = np.nan
    return float(pr.mean())

assert cleaned_mean(local.copy()) == cleaned_mean(tarn.load(remote)) == 3, "the control"
assert cleaned_mean(local.copy().chunk().load()) == 3, "the control"
for what, pr in {"as opened": remote.copy(), "after load()": remote.copy().load()}.items():
    with contextlib.suppress(*REFUSALS):
        if (got := cleaned_mean(pr)) != 3:
            faults.append(f"{what}, the mean is {got}, not 3")
for statement in "v = a.values; v[0] = 1", "a.to_numpy()[0] = 1", "np.asarray(a).fill(1)", "a.values[:2] -= 1", "a.variable.values[0] = 1", "a.to_dataset().pr.values[:][0] = 1":
    with contextlib.suppress(TypeError, ValueError):
        exec(statement, {"a": remote, "np": np})
        faults.append(f"{statement} is lost")
copy = remote.values.copy()
copy[remote.values < 0] = remote.values[0]
assert copy.tolist() == [1, 1, 3, 5]
remote.values = copy
remote.values[0] = 3
assert float(remote.mean()) == 3
bug("; ".join(faults)) if faults else right("it is assigned, or raises")
"""
)
