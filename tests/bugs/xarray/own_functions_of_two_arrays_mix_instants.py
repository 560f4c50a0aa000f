"""Outside a step, `f(u) - f(v)` is of one instant or raises Conflict, though Python computes `f`."""

from _user_script import script
from rig import Cluster, verdict

seen = script(
    Cluster(),
    """
for name in "uv":
    tarn.save(field() * 0, name)
def f(array):
    result = xr.apply_ufunc(lambda values: values + 0, array)
    elsewhere("for name in 'uv': tarn.open(name)[0, 0, 0] += 1")
    return result
u, v = map(tarn.open_dataarray, "uv")
try:
    say(least=float((f(u) - f(v)).min()))
except tarn.Conflict:
    say(least=0)
""",
)
verdict(seen["least"] == 0, f"u is never below v, and their least difference was {seen['least']}")
