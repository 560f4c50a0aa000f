"""A deep copy of a variable that the engine has read keeps its values."""

from _user_script import script
from rig import Cluster, verdict

cluster = Cluster()
seen = script(
    cluster,
    """
tarn.save(field(1.0), "a")
a = xr.open_dataarray("a", engine="tarn")
a.mean()
before = a.copy(deep=True)
first = float(before.mean())
tarn.open("a")[...] = 5
second = float(before.mean())
tarn.open("a")[...] = before.values  # Undo.
say(seen=[first, second, float(tarn.open("a")[0, 0, 0])])
""",
)["seen"]
verdict(
    seen == [1, 1, 1],
    f"the copy before the write, after it, and the array once it is put back: {seen}",
)
