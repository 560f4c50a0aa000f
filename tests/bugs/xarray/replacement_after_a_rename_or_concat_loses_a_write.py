"""A replacement by stale values drops no other program's write, also after a rename, or if they are only a part of a formula."""

from _user_script import script
from rig import Cluster, undecided, verdict

lost = script(
    Cluster(),
    """
lost = []
for name in "control", "renamed", "concat":
    first = "draft" if name == "renamed" else name
    old = field().copy(data=tarn.save(field(), first).values + 1)
    if name == "renamed": tarn.rename(first, name)
    elsewhere(f"tarn.open({name!r})[0, 0, 0] = 9")
    now = tarn.open_dataarray(name)
    new = xr.concat([now[:1] * 0 + old[:1], now[1:]], "time") if name == "concat" else old
    try: tarn.save(new, name, mode="w")
    except tarn.Conflict: pass
    if tarn.open(name)[0, 0, 0] != 9: lost.append(name)
say(lost=lost)
""",
)["lost"]
if "control" in lost:
    undecided(str(lost))
verdict(not lost, f"the write was lost by {lost}")
