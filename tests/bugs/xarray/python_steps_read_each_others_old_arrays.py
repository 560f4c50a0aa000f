"""Two Python steps that each compute from the array that the other replaces take effect in some
order.
"""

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
