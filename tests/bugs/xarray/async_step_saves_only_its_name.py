"""A named Python step whose function is `async` or a generator doesn't use up its name."""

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
