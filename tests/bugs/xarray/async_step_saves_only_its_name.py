"""A named Python step whose function is `async` or a generator runs nothing, returns True, and is skipped from then on.

Promise: docs/program/xarray.md, "Everything that the function passes to `tarn.save` appears when it returns", and a step
that has been saved "returns `False` if you run it again".
What happens: `tarn.step(night, name=...)` with `async def night`, or one that yields, records the name and saves no array.
Once the function is corrected, the step is skipped, so that night's work is never done.
Expected: an error that leaves the name free, or the array.
How often: always (3 of 3 runs).
Cause (read): `step` in python/tarn/_steps.py ignores what the function returns.
"""

# Open bug: expected to fail.

from _user_script import script
from rig import Cluster, undecided, verdict

seen = script(
    Cluster(),
    """
def plain(name): tarn.save(field(), name)
async def awaited(name): plain(name)
def yielding(name): yield plain(name)
def trial(function):
    name = function.__name__
    try:
        tarn.step(lambda: function(name), name=name)
    except (TypeError, ValueError, tarn.Error):
        pass
    tarn.step(lambda: plain(name), name=name)
    return bool(tarn.names(name))
say(control=trial(plain), awaited=trial(awaited), yielding=trial(yielding))
""",
)
if not seen.pop("control"):
    undecided("the control saved nothing")
verdict(
    all(seen.values()), f"whether the array exists after the step, and its corrected repeat: {seen}"
)
