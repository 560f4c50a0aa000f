"""The saves of one Python step are of one state of their input, or it raises Conflict."""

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
