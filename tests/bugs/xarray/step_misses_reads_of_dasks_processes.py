"""A step keeps another program's write to an array that it has read through Dask's processes."""

from _user_script import script
from rig import Cluster, undecided, verdict

seen = script(
    Cluster(),
    """
def trial(name):
    tarn.save(field(0.0), name)
    def work():
        old = xr.open_dataarray("tarn://" + name, engine="tarn", chunks={})
        new = (old + 1).compute(scheduler=name, num_workers=1)
        elsewhere(f"tarn.open({name!r})[0, 0, 0] = 100")
        tarn.save(new, name, mode="w")
    try:
        tarn.step(work)
    except (tarn.Error, TypeError):
        return "raised"
    return float(tarn.open(name)[0, 0, 0])
if __name__ == "__main__":
    say(control=trial("threads"), processes=trial("processes"))
""",
)
if not (seen["control"] == "raised"):
    undecided(str(seen))
verdict(seen["processes"] == "raised", f"another program wrote 100 during the step: {seen}")
