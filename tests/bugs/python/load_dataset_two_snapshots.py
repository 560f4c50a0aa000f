"""`tarn.load` of a Dataset gives variables from different states of the same array.

Promise: docs/program/xarray.md: `tarn.load(data)` "computes a DataArray or Dataset", and "each computation starts from the
  stored arrays, and sees one snapshot of them".
Happens: while another program fills an array with one ever lower number at a time, a Dataset of its least and greatest
  values is loaded with a least that is above the greatest.
Expected: they are equal, as their difference in one DataArray is 0 (the control).
How often: nearly every load.
Cause: python/tarn/_datasets.py, load, calls read() for each variable, and each takes its own snapshot.
"""

# Open bug: expected to fail.

from _script import check

check(
    """
tarn.create("a", (6, 5), dims=("time", "x"))
d = tarn.open_dataarray("a")
with meanwhile("a = tarn.open('a'); print(flush=True)\\nfor k in itertools.count(): a[...] = -k"):
    assert not any((d.max("time") - d.min("time")).values.any() for _ in range(5))
    loads = [tarn.load(xr.Dataset({"least": d.min("time"), "most": d.max("time")})) for _ in range(20)]
torn = [(float(one.least[0]), float(one.most[0])) for one in loads if (one.least != one.most).any()]
bug(f"{len(torn)} of 20 loads mixed two states, with (least, most) = {torn[0]}") if torn else right("20 loads each saw one state")
"""
)
