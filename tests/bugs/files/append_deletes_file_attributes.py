"""An append keeps the attributes of the array's file."""

from _files import Lab, days, nc
from rig import undecided, verdict

out, said = Lab().appended(
    nc(about=dict(license="CC-BY", title="Daily"), v=("time", [1.0], {}), time=days(0)),
    nc(about=dict(title="Day 1"), v=("time", [2.0], {}), time=days(1)),
)
if not out:
    undecided(said)
kept = out.ncattrs()
verdict(
    "license" in kept and ("title" in kept or "title" in said),
    f"the file's attributes are now {kept}, and the append said: {said or 'nothing'}",
)
