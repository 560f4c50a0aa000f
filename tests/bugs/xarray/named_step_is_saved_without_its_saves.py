"""A named step whose pool's saves were refused, or that returns map(...), saves only its name and is skipped from then on."""

from _user_script import script
from rig import Cluster, undecided, verdict

seen = script(
    Cluster(),
    """
from concurrent.futures import ThreadPoolExecutor
def save(name):
    tarn.save(field(), name)
def pooled(names):
    with ThreadPoolExecutor() as pool:
        pool.map(save, names)
def trial(name, work):
    try:
        saved = tarn.step(lambda: work([name + "/a", name + "/b"]), name=name)
    except (tarn.Error, TypeError):
        saved = False
    return [saved, len(tarn.names(name + "/"))]
say(control=trial("c", lambda names: list(map(save, names))), pool=trial("p", pooled), map=trial("m", lambda names: map(save, names)))
""",
)
if not (seen["control"] == [True, 2]):
    undecided(str(seen))
verdict(
    all(one in ([True, 2], [False, 0]) for one in seen.values()),
    f"[the step was saved, its arrays]: {seen}",
)
