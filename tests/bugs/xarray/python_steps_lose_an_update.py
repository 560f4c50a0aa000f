"""Two Python steps that each read a total and replace it by one more leave 2."""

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
