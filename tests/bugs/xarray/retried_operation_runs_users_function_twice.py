"""Beside a writer, apply_ufunc silently runs the user's function twice, so one that adds in place counts twice."""

from _user_script import script
from rig import Cluster, undecided, verdict

seen = script(
    Cluster(),
    """
tarn.save(field(), "a")
def count(total, x, y):
    total += (x > 0) & (y > 0)
    return total
def trial():
    total, calls = field(0.0), 0
    for _ in range(20):
        try:
            total = xr.apply_ufunc(count, total.copy(), tarn.open_dataarray("a"), xr.open_dataarray("a", engine="tarn"))
            calls += 1
        except tarn.Conflict:
            pass
    return float(total.max()) - calls
writer = start_writer("a")
busy = trial()
writer.kill(), writer.wait(), time.sleep(1)
say(control=trial(), busy=busy)
""",
)
if not (seen["control"] == 0):
    undecided(str(seen))
verdict(seen["busy"] == 0, f"the excess after 20 calls that each add 1: {seen}")
