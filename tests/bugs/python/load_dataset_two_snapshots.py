"""`tarn.load` gives all of a Dataset's variables from one snapshot."""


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
