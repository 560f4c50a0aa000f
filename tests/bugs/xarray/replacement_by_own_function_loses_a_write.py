"""Outside a step, replacing an array by `xr.apply_ufunc` of itself keeps a write made meanwhile.

Without chunks, the function runs in the program, and gives one of NumPy's arrays.
"""

from _user_script import script
from rig import Cluster, undecided, verdict

seen = script(
    Cluster(),
    """
def trial(name, call):
    tarn.save(field(), name)
    def slow(values):
        elsewhere(f"tarn.open({name!r})[0, 0, 0] = 1000")
        return values + 0
    try:
        call(lambda: tarn.save(xr.apply_ufunc(slow, tarn.open_dataarray(name)), name, mode="w"))
    except tarn.Conflict:
        pass
    return float(tarn.open(name)[0, 0, 0])
say(control=trial("a", tarn.step), alone=trial("b", lambda work: work()))
""",
)
if seen["control"] != 1000:
    undecided(f"in a step: {seen}")
verdict(seen["alone"] == 1000, f"1000 was saved, and the element holds {seen['alone']}")
