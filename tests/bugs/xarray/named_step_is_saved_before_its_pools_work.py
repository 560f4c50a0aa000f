"""A step is never saved without work that it gave to a pool and did not wait for."""

from _user_script import script
from rig import Cluster, undecided, verdict

seen = script(
    Cluster(),
    """
from concurrent.futures import ThreadPoolExecutor
def trial(name, consume):
    def save(variable):
        time.sleep(1)  # It reads a file.
        tarn.save(field(), f"{name}/{variable}")
    def night():
        tarn.save(field(), name + "/tas")
        consume(pool.map(save, ["pr"]))
    with ThreadPoolExecutor() as pool:
        try:
            saved = tarn.step(night, name=name)
        except tarn.Error:
            saved = False
    return [saved, len(tarn.names(name + "/"))]
say(control=trial("waits", list), hasty=trial("hasty", id))
""",
)
if seen["control"] != [True, 2]:
    undecided(str(seen))
verdict(
    seen["hasty"] in ([True, 2], [False, 0]),
    f"[the step was saved, how many of its 2 arrays exist]: {seen}",
)
