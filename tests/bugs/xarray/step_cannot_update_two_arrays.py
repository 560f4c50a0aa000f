"""A Python step that replaces two arrays, each computed from itself, always raises a false Conflict.

Promise: docs/program/xarray.md, "Several results as one": "Everything that the function passes to `tarn.save` appears
when it returns". docs/reference/xarray.md gives Conflict only if another program writes, grows, renames or replaces.
What happens: with no other program on the cluster, a step converts tasmin and tasmax from kelvin. It raises Conflict,
"another program has written to it meanwhile. Open it again", however often it is tried.
Expected: both hold 27, as when the step converts one array.
How often: always (3 of 3 runs, 3 tries each).
Cause (read, not shown): src/caller/library/records.cpp, `both` merges the two saves' claims, but `since.insert` keeps the
earlier index of each group. The second array is so judged against a snapshot that did not cover it.
"""

# Open bug: expected to fail.

from _user_script import script
from rig import Cluster, undecided, verdict

seen = script(
    Cluster(),
    """
def trial(*names):
    for name in names:
        tarn.save(field(300.0), name)
    def night():
        for name in names:
            tarn.save(tarn.open_dataarray(name) - 273, name, mode="w")
    errors = []
    for _ in range(3):
        try:
            tarn.step(night, name=names[0])
        except tarn.Conflict as error:
            errors.append(str(error))
    return [float(tarn.open(name).mean()) for name in names], errors
say(control=trial("tas"), two=trial("tasmin", "tasmax"))
""",
)
if seen["control"] != [[27], []]:
    undecided(f"with one array: {seen['control']}")
means, errors = seen["two"]
verdict(
    means == [27, 27] and not errors,
    f"{len(errors)} of 3 tries raised Conflict, and the arrays hold {means}: {errors[:1]}",
)
