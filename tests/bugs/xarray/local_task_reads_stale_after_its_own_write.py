"""A task of a local Dask graph reads what it has just written."""

from _user_script import script
from rig import Cluster, undecided, verdict

seen = script(
    Cluster(),
    """
import dask
def count(name):
    for _ in range(3):
        tarn.open(name)[...] = xr.open_dataarray(name, engine="tarn").values + 1
    return float(tarn.open(name).max())
for name in "direct", "task":
    tarn.save(field(0.0), name).chunk()
a = tarn.create("a", 4)
def write(old):
    a[0] = old + 7
    return a
later = dask.delayed(write)(dask.delayed(a)[0])[0]
say(control=count("direct"), task=dask.delayed(count)("task").compute(), after_writing_7=float(later.compute()))
""",
)
if not (seen["control"] == 3):
    undecided(str(seen))
verdict(seen["task"] == 3 and seen["after_writing_7"] == 7, f"three rounds each added 1: {seen}")
