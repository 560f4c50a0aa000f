"""A handle loses its time coordinate when another program appends, and then takes values of any dates.

Promise: docs/program/python.md: `a.coords` describes the array "as it was when opened", and values with "other values of
  an axis's coordinate raise ValueError". docs/program/growing.md: handles in other programs "go on working".
Happens: on a curvilinear grid, whose coordinates take over 32 KiB, "time" is gone from `a.coords` after another program's
  append. `a[...] = other`, whose times are different ones, then overwrites the array with no error.
Expected: the times that it had, and ValueError, as on a small grid (the control).
How often: always.
Cause: python/native/module.cpp, field_of, reads the coordinates anew at each use. The append has removed their array, so
  src/files/labels/stored.cpp, stored_field, takes the longer ones, and `load` drops those that do not fit.
"""

# Open bug: expected to fail.

from _script import check

check(
    """
def trial(n):
    lat = (("y", "x"), np.random.default_rng(0).random((n, n)))
    field = xr.DataArray(np.ones((2, n, n)), dims=("time", "y", "x"), coords={"time": [0.0, 1], "lat": lat})
    tarn.save(field, f"model{n}")
    a = tarn.create(f"sst{n}", field.shape, dims=field.dims, like=tarn.open(f"model{n}"), growing=True)
    a = a.append(np.zeros((1, n, n)), coords={"time": [2]})
    append = f"import tarn, numpy; tarn.open('sst{n}').append(numpy.zeros((1, {n}, {n})), coords={{'time': [3]}})"
    subprocess.run([sys.executable, "-c", append], check=True)
    seen = []
    with contextlib.suppress(tarn.Error):
        if list(a.coords.get("time", [])) != [0, 1, 2]:
            seen.append(f"its coordinates are only {list(a.coords)}")
    with contextlib.suppress(ValueError, tarn.Error):
        a[:2] = field.assign_coords(time=[100.0, 101])
        seen.append("days 100 and 101 overwrote days 0 and 1")
    return seen

assert not trial(5)
seen = trial(100)
bug("after another program's append, " + " and ".join(seen)) if seen else right("the handle keeps its times")
"""
)
