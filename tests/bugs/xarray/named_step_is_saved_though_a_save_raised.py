"""A step saves nothing if any of its saves raises, even unseen and before it computes."""

from _user_script import script
from rig import Cluster, undecided, verdict

seen = script(
    Cluster(),
    """
from concurrent.futures import ThreadPoolExecutor
gaps = tarn.save(field(np.nan), "gaps")
tarn.save(field(), "taken/pr")
def trial(name, second):
    def night():
        with ThreadPoolExecutor(1) as pool:
            pool.map(tarn.save, [field(), second], [name + "/tas", name + "/pr"])
    try:
        saved = tarn.step(night, name=name)
    except Exception:
        saved = False
    return [saved, name + "/tas" in tarn.names(name + "/")]
say(control=trial("control", gaps.astype(int)), taken=trial("taken", field(2.0)),
    fill=trial("fill", field().assign_attrs(missing_value=-999)), stacked=trial("stacked", field().stack(z=["lat", "lon"])))
""",
)
if seen.pop("control") != [False, False]:
    undecided(str(seen))
verdict(
    all(one == [False, False] for one in seen.values()),
    f"the second of two saves raised. [The step was saved, the first array exists]: {seen}",
)
