"""A step that replaces an array by way of a saved intermediate result keeps another program's
write.
"""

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
