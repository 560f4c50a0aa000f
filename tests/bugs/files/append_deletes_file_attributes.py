"""An append of a file that lacks the global attributes deletes the array's, without a word. 0.2.0 kept them.

Promise: program/growing.md: the array keeps "attributes that the files lack", and "there is a warning for each change".
Happens: the licence is gone for good, and so is a title that the later file words differently.
Expected: the licence stays. The title stays, or a warning names it.
How often: always.
Cause: files/joining.cpp: merge_attributes() treats the file's attributes as in a join, whatever `is_array` says.
"""

# Open bug: expected to fail.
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
