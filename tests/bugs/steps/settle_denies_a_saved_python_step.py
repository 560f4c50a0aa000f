"""`settle` does not deny a named Python step that was saved."""

from _user_script import script
from rig import Cluster, undecided, verdict

seen = script(
    Cluster(),
    """
def settled(name):
    try:
        return tarn.settle(name)
    except (tarn.Error, ValueError) as error:
        return str(error)
ran = tarn.step(lambda: tarn.save(field(), "tas"), name="night-1")
say(ran=ran, control=settled("never-run"), saved=settled("night-1"))
""",
)
if not seen["ran"] or seen["control"] is True:
    undecided(str(seen))
verdict(
    seen["saved"] is not False,
    f"the step returned True, and settle of its name gives {seen['saved']}",
)
