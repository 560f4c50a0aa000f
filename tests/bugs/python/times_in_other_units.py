"""One year's array does not overwrite another's whose times are the same numbers in other units."""


from _script import check

check(
    """
for year in 1990, 2000:
    times = ("time", [0, 1, 2], {"units": f"days since {year}-01-01"})
    tarn.save(xr.DataArray(np.full(3, year), dims="time", coords={"time": times}), f"y{year}")
a = tarn.open("y1990")
with contextlib.suppress(ValueError):
    a[...] = tarn.open_dataarray("y2000")
assert a[0] == 1990
with contextlib.suppress(ValueError):
    a[...] = tarn.open("y2000")
right("refused") if a[0] == 1990 else bug("January 2000 overwrote January 1990")
"""
)
