"""Opening an array fails with xarray's ValueError if another program appends to it meanwhile.

Promise: docs/program/growing.md: "Other programs see the new data, length and coordinates all at once, or not at all", and
  "opening the array again gives the new length".
Happens: `tarn.open_dataarray` raises "replacement data must match the Variable's shape" or "conflicting sizes for
  dimension 'time'".
Expected: the array at one length or the other.
How often: about a quarter of the opens, beside a program that appends without a pause.
Cause: as in open_mixes_two_arrays.py. python/tarn/_datasets.py, open_dataset, opens the array once for its labels and again
  for its values, and python/native/module.cpp, "open", describes it and then opens it by name again.
"""

# Open bug: expected to fail.

from _script import check

check(
    '''
tarn.save(xr.DataArray(np.zeros((1, 2)), dims=("time", "x"), coords={"time": [0.0]}), "model")
tarn.create("daily", (1, 2), dims=("time", "x"), like=tarn.open("model"), growing=True)
APPENDER = """
a = tarn.open("daily"); print(flush=True)
for k in itertools.count(1): a = a.append(np.full((1, 2), k), coords={"time": [k]})
"""
opened, failed, end = 0, [], time.time() + 20
with meanwhile(APPENDER):
    while time.time() < end and len(failed) < 3:
        opened += 1
        try:
            d = tarn.open_dataarray("daily")
            if "time" not in d.coords or not (d[:, 0] == d.time).all():
                failed.append("the times are not those of the values")
        except (ValueError, tarn.Error) as error:
            failed.append(repr(error)[:120])
bug(f"{len(failed)} of {opened} opens failed: {failed[0]}") if failed else right(f"{opened} opens each gave one length")
'''
)
