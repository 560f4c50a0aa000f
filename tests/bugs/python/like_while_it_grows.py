"""An array that is made `like` one to which another program is appending is left without coordinates for good.

Promise: docs/program/python.md: with `like`, the new array has "the coordinates that fit". docs/program/files.md: their array is
  removed "with the last array that uses it".
Happens: on a curvilinear grid, whose coordinates take over 32 KiB, `tarn.create(..., like=sst)` returns an array that refers to
  coordinates which the append has just removed. It opens with none, and stderr says to ask their owner to share them.
Expected: the coordinates, or tarn.Error and no array, as when the append came a little earlier.
How often: about 1 in 20, beside a program that appends without a pause.
Cause: python/native/module.cpp, "create", checks that the `.coordinates/` array exists and then creates. The catalog accepts a
  reference to one that is gone.
"""

# Open bug: expected to fail.

from _script import check

check(
    '''
dims, lat = ("time", "y", "x"), (("y", "x"), np.random.default_rng(0).random((80, 80)))
tarn.save(xr.DataArray(np.ones((1, 80, 80), "uint8"), dims=dims, coords={"time": [0.0], "lat": lat}), "model")
tarn.create("sst", (1, 80, 80), "uint8", like=tarn.open("model"), growing=True)
APPENDER = """
a = tarn.open("sst"); print(flush=True)
for k in itertools.count(1): a = a.append(np.ones((1, 80, 80)), coords={"time": [k]})
"""
made, end = 0, time.time() + 40
with meanwhile(APPENDER):
    while time.time() < end:
        tarn.remove("mean")
        try:
            tarn.create("mean", (80, 80), dims=dims[1:], like=tarn.open("sst"))
        except tarn.Error:
            continue
        made += 1
        try:
            has_lat = "lat" in tarn.open("mean").coords
        except tarn.Error:
            has_lat = False
        if not has_lat:
            bug(f"array {made} was made without its latitudes")
assert made > 50
right(f"{made} arrays each had their latitudes")
'''
)
