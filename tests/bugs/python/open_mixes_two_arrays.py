"""An array that is opened while it is replaced has the values of one array under the times and attributes of another.

Promise: docs/program/xarray.md: `open_dataarray` "opens an array, with its coordinates and attributes", and others see all
  of a saved array or nothing. docs/guarantees.md: creating, removing and renaming arrays are linearizable.
Happens: one program saves each new forecast and renames it to "latest". Another opens "latest", and gets forecast n + 1
  labelled with the times and attributes of forecast n, with no error.
Expected: one forecast or the other, or tarn.Error while there is none.
How often: about one in ten of the opens that succeed here.
Cause: the name is looked up several times. python/tarn/_datasets.py, open_dataset, takes the labels from one `tarn.open` and
  the values from another. Each of those, in python/native/module.cpp, is `describe(name)` and then
  dynamic::Array::open, which opens by name again.
"""

# Open bug: expected to fail.

from _script import check

check(
    '''
PUBLISHER = """
for k in itertools.count():
    tarn.save(xr.DataArray(np.full(3, k), dims="time", coords={"time": [k, k + 1, k + 2]}, attrs={"run": k}), "new")
    if k: tarn.rename("latest", f"old/{k}")
    tarn.rename("new", "latest")
    if not k: print(flush=True)
"""
opened, mixed, end = 0, [], time.time() + 30
with meanwhile(PUBLISHER):
    while time.time() < end and len(mixed) < 3:
        with contextlib.suppress(tarn.Error):
            d = tarn.open_dataarray("latest")
            saw = int(d[0]), int(d.time[0]), int(d.attrs["run"])
            opened += 1
            mixed += [saw] * (len(set(saw)) > 1)
assert mixed or opened > 50
bug(f"{len(mixed)} of {opened} opens mixed two arrays: the runs of (values, times, attributes) were {mixed[0]}") if mixed else right(f"{opened} opens each gave one array")
'''
)
