"""Saving one array doesn't put its copy of a formula's term in the place of that term's own array.
"""

from _user_script import script
from rig import Cluster, undecided, verdict

seen = script(
    Cluster(),
    """
def trial(run, opened):
    lev = ("lev", [1.0, 2], {"formula_terms": "sigma: lev ps: ps"})
    data = xr.Dataset({"ta": (("lev", "x"), np.ones((2, 3))), "ps": ("x", np.full(3, 1000.0))}, {"lev": lev})
    tarn.save(data, run)
    tarn.save(data.ps + 5, run + "ps", mode="w")
    again = tarn.open_dataset(run + opened)
    again["ta"] = again.ta + 1
    tarn.save(again, run, mode="w")
    return float(tarn.open(run + "ps")[0])
say(control=trial("c/", ""), ps=trial("run/", "ta"))
""",
)
if not (seen["control"] == 1005):
    undecided(str(seen))
verdict(seen["ps"] == 1005, f"ps was saved as 1005, and then ta was replaced: {seen}")
