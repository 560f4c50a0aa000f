"""A Python step overwrites another program's whole step, if it read a number from the array that both replace.

Promise: docs/guarantees.md, promise 2, "steps are strictly serializable". docs/reference/xarray.md, a save raises Conflict
if the old array "is renamed or replaced meanwhile". Its last sentence on values "already in Python" excuses it, though
here they are read inside the step.
What happens: a step opens `total`, reads its maximum with float(), and saves that plus 1 in its place. Another program runs
the same step between the read and the save. Both steps return True, and `total` is 1.
Expected: 2, after a Conflict and a second try.
How often: always (3 of 3 runs).
Cause (read): reads in a step are recorded nowhere (`_native.read`). `NewArrays::replace` in src/files/labels/new_array.cpp
looks the name up only at the save, and so replaces whichever array has it by then, and not the one that the step opened.
"""

# Open bug: expected to fail.

from _user_script import script
from rig import Cluster, undecided, verdict

seen = script(
    Cluster(),
    """
def add_one(name, between=lambda: None):
    def work():
        total = float(tarn.open_dataarray(name).max())
        between()
        tarn.save(field(total + 1), name, mode="w")
    tarn.step(work)
if sys.argv[1:]:
    sys.exit(add_one(sys.argv[1]))
def trial(name, overlaps):
    tarn.save(field(0.0), name)
    rival = lambda: subprocess.run([sys.executable, __file__, name], check=True, timeout=60)
    try:
        add_one(name, rival) if overlaps else (add_one(name), rival())
    except tarn.Conflict:
        add_one(name)
    return float(tarn.open(name).max())
say(control=trial("in-turn", False), overlapped=trial("total", True))
""",
)
if seen["control"] != 2:
    undecided(str(seen))
verdict(
    seen["overlapped"] == 2,
    f"two steps each added 1 and returned, and the total is {seen['overlapped']}",
)
