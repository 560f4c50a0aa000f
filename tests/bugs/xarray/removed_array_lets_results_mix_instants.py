"""A result in Python is not combined with values that were written after its array was read."""

from _user_script import script
from rig import Cluster, verdict

seen = script(
    Cluster(),
    """
def report(p, last):
    tarn.save(field(5), p + "inbox"); tarn.save(field(100), p + "total")
    waiting = xr.apply_ufunc(lambda v: np.array(v), tarn.open_dataarray(p + "inbox"))
    elsewhere(f"inbox, total = tarn.open('{p}inbox'), tarn.open('{p}total'); total[...] += inbox[...]; {last}")
    try: return float(tarn.save(waiting + tarn.open_dataarray(p + "total"), p + "sum").max())
    except tarn.Conflict: return "Conflict"
say(zeroed=report("a/", "inbox[...] = 0"), removed=report("b/", "tarn.remove(inbox.name)"))
""",
)
verdict(
    all(one in (105, "Conflict") for one in seen.values()),
    f"inbox and total make 105, and the saved sum is {seen}",
)
