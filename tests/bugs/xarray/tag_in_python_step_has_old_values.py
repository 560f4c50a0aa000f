"""A tag in a Python step has the step's values, or is refused."""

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
