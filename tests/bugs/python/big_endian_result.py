"""`astype(">f4")`, as for a binary file of MITgcm's or GrADS's, keeps the values."""

from _script import check

check(
    """
local = xr.DataArray([[281.5, 290.0], [275.0, 301.0]], dims=("time", "x"))
remote, faults = tarn.save(local, "tas"), []
for dtype in "<f4", ">f4", ">f8", ">i2":
    wanted = local.mean("time").astype(dtype).values
    with contextlib.suppress(TypeError):
        got = remote.mean("time").astype(dtype).values
        if got.tobytes() != wanted.tobytes():
            faults.append(f"{dtype} gives {got} for {wanted}")
assert not any(one.startswith("<") for one in faults)
bug("; ".join(faults)) if faults else right("all agree")
"""
)
