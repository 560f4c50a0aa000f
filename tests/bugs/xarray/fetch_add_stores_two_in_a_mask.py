"""fetch_add stores 2 in a mask, and Tarn then gives two answers for its mean."""

from _user_script import script
from rig import Cluster, undecided, verdict

seen = script(
    Cluster(),
    """
def trial(name, index):
    tarn.save(xr.DataArray([False, True], dims="x"), name)
    try:
        tarn.open(name).fetch_add(index, 1)
    except (TypeError, ValueError, tarn.Error):
        pass
    return [float(tarn.open(name).mean()), float(tarn.open_dataarray(name).mean())]
say(control=trial("c", 0), means=trial("m", 1))
""",
)
if not (len(set(seen["control"])) == 1):
    undecided(str(seen))
verdict(len(set(seen["means"])) == 1, f"the means of Array and DataArray: {seen}")
