"""Replacing an array by a formula of itself silently undoes another program's `tarn set`.

Promise: docs/reference/xarray.md, the save raises Conflict "if it computes from the old array while another program writes
to that". docs/guarantees.md, "An acknowledged write is saved" and "steps are strictly serializable".
What happens: a step replaces pr by `pr.clip(0)`, which keeps its attributes. After that save and before the step ends,
`tarn set` corrects pr's units, and exits 0. The step succeeds, and the units are the wrong ones again.
Expected: the corrected units, after a Conflict and a second try.
How often: always (3 of 3 runs).
Cause (read): `catalog::Publish::Replacing` holds only the old array's ID and length, and not its attributes or coordinates.
"""

# Open bug: expected to fail.

from _user_script import script
from rig import TARN, Cluster, undecided, verdict

seen = script(
    Cluster(),
    f"TARN = {str(TARN)!r}"
    + """
def trial(name, overlaps):
    tarn.save(field().assign_attrs(units="m"), name)
    correct = lambda: subprocess.run([TARN, "set", name, "units=mm"], check=True, timeout=60, stdout=sys.stderr)
    clip = lambda: tarn.save(tarn.open_dataarray(name).clip(0), name, mode="w")
    try:
        tarn.step(lambda: (clip(), correct())) if overlaps else (correct(), tarn.step(clip))
    except tarn.Conflict:
        tarn.step(clip)
    return tarn.open(name).attrs["units"]
say(control=trial("in-turn", False), overlapped=trial("pr", True))
""",
)
if seen["control"] != "mm":
    undecided(str(seen))
verdict(
    seen["overlapped"] == "mm",
    f"`tarn set units=mm` exited 0, and the units are {seen['overlapped']}",
)
