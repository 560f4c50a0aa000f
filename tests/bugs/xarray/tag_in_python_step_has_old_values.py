"""A tag or copy inside a Python step is not refused: it keeps the old values, and stays even if the step fails.

Promise: docs/program/copies.md, "Copying, tagging and undeleting ... can't be used inside a step."
What happens: a step saves version 2 of an array and tags it "v2". Both succeed, and tas@v2 holds version 1 for good.
Expected: an error, as the page says, or a tag of version 2.
How often: always (3 of 3 runs).
Cause (read): python/tarn/__init__.py, `create_tag`, `copy` and `undelete` don't ask `_steps.is_in_step`.
"""

# Open bug: expected to fail.

from _user_script import script
from rig import Cluster, undecided, verdict

seen = script(
    Cluster(),
    """
def release(name):
    tarn.save(field(2.0), name, mode="w")
    tarn.create_tag(name, "v2")
for name in "plain", "tas":
    tarn.save(field(1.0), name)
release("plain")
try:
    tarn.step(lambda: release("tas"))
except Exception:
    pass
say(control=float(tarn.open("plain@v2").mean()), tagged=[float(tarn.open(n).mean()) for n in tarn.names("") if n == "tas@v2"])
""",
)
if seen["control"] != 2:
    undecided(str(seen))
verdict(
    seen["tagged"] in ([], [2]),
    f"the step saved 2 and then tagged the array; the tag holds {seen['tagged']}",
)
