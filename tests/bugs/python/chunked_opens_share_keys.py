"""Dask tells two arrays apart that had one name in turn."""


from _script import check

check(
    """
import dask
def difference(**options):
    opened = []
    for value in (1.0, 5.0):
        if opened:
            tarn.rename("latest", f"old{len(options)}")
        tarn.save(xr.DataArray(np.full((4, 6), value), dims=("y", "x")), "latest")
        opened.append(xr.open_dataset("tarn://latest", engine="tarn", **options)["latest"])
    found = float((opened[1] - opened[0]).mean())
    tarn.remove("latest")
    return found

assert difference() == 4
try:
    found = difference(chunks={"y": 2})
except REFUSALS as error:
    right(f"refused: {error}")
(right if found == 4 else bug)(f"the difference is {found}")
"""
)
