"""Promise: docs/program/python.md: `a.coords` describes the array "as it was when opened", and values with "other values of
  an axis's coordinate raise ValueError". docs/program/growing.md: handles in other programs "go on working".
"""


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
