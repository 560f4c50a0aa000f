"""A step that replaces an array by way of a saved intermediate result silently drops another program's saved write.

Promise: docs/reference/xarray.md, the save raises Conflict "if it computes from the old array while another program writes
to that". docs/guarantees.md, promise 2: "steps are strictly serializable". docs/program/xarray.md advises the
intermediate: "Save a result that you will use again".
What happens: one step saves `celsius = tas - 273` and replaces tas by `celsius.round()`. Before the step ends, and after both
of its saves, another program sets tas[0, 0, 0] = 1000, and that returns. The step succeeds, and the element is 27.
No order of the step and the write gives that.
Expected: Conflict and 1000, as when tas is replaced by `(tas - 273).round()`. Or 727.
How often: always (3 of 3 runs).
Cause (read): python/tarn/_staging.py, `add_computed` gives `made.replace` only this save's own inputs, so
`Unpublished::replace` (python/native/expressions.cpp) does not guard an array that the step has read in an earlier save.
"""

# Open bug: expected to fail.

from _user_script import script
from rig import Cluster, undecided, verdict

seen = script(
    Cluster(),
    """
def trial(name, has_intermediate):
    tarn.save(field(300.0), name)
    def night():
        celsius = tarn.open_dataarray(name) - 273
        if has_intermediate:
            celsius = tarn.save(celsius, name + "-celsius")
        tarn.save(celsius.round(), name, mode="w")
        subprocess.run([sys.executable, "-c", f"import tarn; tarn.open({name!r})[0, 0, 0] = 1000"], check=True)
    try:
        outcome = "returned" if tarn.step(night) else "was skipped"
    except tarn.Conflict:
        outcome = "raised Conflict"
    return outcome, float(tarn.open(name)[0, 0, 0])
say(control=trial("direct", False), indirect=trial("tas", True))
""",
)
if seen["control"][1] not in (1000, 727):
    undecided(f"with no intermediate: {seen['control']}")
outcome, value = seen["indirect"]
verdict(
    value in (1000, 727),
    f"the step {outcome}, and the element that another program had set to 1000 is {value}",
)
