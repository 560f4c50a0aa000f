"""Replacing an array by a formula of itself doesn't undo another program's `tarn set`."""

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
