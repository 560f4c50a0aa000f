"""The saves of one Python step read their input at different instants, and appear together as if they agreed.

Promise: docs/guarantees.md, promise 2: "Every element operation, loop and step takes effect at one instant", "steps are
strictly serializable". docs/program/xarray.md, "Several results as one", makes no exception for Python's steps.
What happens: a step saves the minimum and then the maximum of tas. Between the two, another program rewrites tas in one
write. The step succeeds, and publishes a minimum of 300 beside a maximum of 27.
Expected: both from one state, or a Conflict.
How often: always (3 of 3 runs).
Cause (read): python/tarn/_steps.py, `step` only defers the naming. Each save takes its own snapshot, and
`NewArrays::replace` (src/files/labels/new_array.cpp) guards no input but the array that the same save replaces.
"""

# Open bug: expected to fail.

from _user_script import script
from rig import Cluster, undecided, verdict

seen = script(
    Cluster(),
    """
def trial(name, writes):
    tarn.save(field(300.0), name)
    def night():
        tas = tarn.open_dataarray(name)
        tarn.save(tas.min("time"), name + "-min")
        while writes:
            subprocess.run([sys.executable, "-c", f"import tarn; tarn.open({name!r})[...] = {writes.pop()}"], check=True)
        tarn.save(tas.max("time"), name + "-max")
    try:
        tarn.step(night)
    except tarn.Conflict:
        tarn.step(night)
    return [float(tarn.open(name + end).mean()) for end in ("-min", "-max")]
say(control=trial("quiet", []), written=trial("tas", [27]))
""",
)
if seen["control"] != [300, 300]:
    undecided(str(seen))
low, high = seen["written"]
verdict(low == high, f"one step saved a minimum of {low} and a maximum of {high}")
