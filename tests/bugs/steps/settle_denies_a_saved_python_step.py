"""`settle` says "not applied, and never will be" of a named Python step that was saved.

Promise: docs/program/errors.md, "You can also settle the name of a named step". docs/reference/steps.md, `settle(name)`
"says whether any step of that name was saved".
What happens: `tarn.step(night, name="night-1")` returns True. `tarn.settle("night-1")` then returns False, with no fault.
Expected: True, or an error.
How often: always (3 of 3 runs).
Cause (read): python/tarn/_steps.py records the name as an array `steps/NAME`, of which `Calls::settle` knows nothing.
"""

# Open bug: expected to fail.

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
