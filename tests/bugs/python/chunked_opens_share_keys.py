"""Two arrays that had one name in turn are taken for each other, if both are opened with `chunks=`.

Promise: docs/program/python.md: with `chunks=`, the `tarn` engine "opens an array as xarray does a file".
Happens: a forecast is opened as tarn://latest, renamed, and replaced by one that is 4 higher, which is opened likewise.
  Their difference is 0, with no error.
Expected: 4, as without `chunks=` (the control), or a refusal.
How often: always. It needs Debian's python3-dask.
Cause: xarray makes Dask's keys from the name and a file's modification time, and such a name has no time.
"""

# Open bug: expected to fail.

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
