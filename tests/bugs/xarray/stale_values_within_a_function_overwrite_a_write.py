"""A replacement drops no other program's write, even if a function brings stale values into it."""

# Open bug: expected to fail.
from _user_script import script
from rig import Cluster, verdict

held = script(
    Cluster(),
    """
a = tarn.save(xr.DataArray([0.0, 0], dims="x"), "a")
stale = a.values
elsewhere("tarn.open('a')[0] = 9")
try: tarn.save(xr.apply_ufunc(lambda _: stale + 0, a), "a", mode="w")
except tarn.Conflict: pass
say(held=float(tarn.open("a")[0]))
""",
)["held"]
verdict(held == 9, f"9 was written, and the element holds {held}")
