"""Two Python steps each compute from the array that the other replaces, and both are saved.

Promise: docs/guarantees.md, promise 2, "steps are strictly serializable". docs/program/steps.md, steps "behave as if they
ran one at a time".
What happens: a and b are 0. One step saves a = b + 1, and another program's saves b = a + 1 before the first returns. All
of it is computed on the cluster. Both succeed, and a = b = 1. One snapshot for each step would not cure this.
Expected: 1 and 2 in either order, after a Conflict and a second try.
How often: always (3 of 3 runs).
Cause (read): `NewArrays::replace` in src/files/labels/new_array.cpp claims only inputs that the same save replaces.
"""

# Open bug: expected to fail.

from _user_script import script
from rig import Cluster, undecided, verdict

seen = script(
    Cluster(),
    """
def follow(target, source, before_end=lambda: None):
    tarn.step(lambda: (tarn.save(tarn.open_dataarray(source) + 1, target, mode="w"), before_end()))
if sys.argv[1:]:
    sys.exit(follow(*sys.argv[1:]))
def trial(a, b, overlaps):
    tarn.save(field(0.0), a), tarn.save(field(0.0), b)
    rival = lambda: subprocess.run([sys.executable, __file__, b, a], check=True, timeout=60)
    try:
        follow(a, b, rival) if overlaps else (follow(a, b), rival())
    except tarn.Conflict:
        follow(a, b)
    return sorted(float(tarn.open(name).max()) for name in (a, b))
say(control=trial("c", "d", False), overlapped=trial("a", "b", True))
""",
)
if seen["control"] != [1, 2]:
    undecided(str(seen))
verdict(
    seen["overlapped"] == [1, 2],
    f"after a = b + 1 and b = a + 1 from zeros, they hold {seen['overlapped']}",
)
