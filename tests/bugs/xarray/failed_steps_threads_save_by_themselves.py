"""The threads of a step that has failed save nothing, so its retry applies their saves once."""

from _user_script import script
from rig import Cluster, undecided, verdict

seen = script(
    Cluster(),
    """
import threading
from multiprocessing.pool import ThreadPool
def trial(name, is_late):
    tarn.save(field(0.0), name)
    missing, (begun, failed, done) = [True], (threading.Event() for _ in range(3))
    def work(variable):
        if variable == "forcing":
            (begun if is_late else done).wait()
            if missing:
                raise FileNotFoundError(missing.pop())
            return
        try:
            begun.set()
            if is_late:
                failed.wait()
            tarn.save(tarn.open_dataarray(variable) + 1, variable, mode="w")
        finally:
            done.set()
    def night():
        with ThreadPool(2) as pool:
            list(pool.imap_unordered(work, [name, "forcing"]))
    try:
        tarn.step(night, name=name)
    except FileNotFoundError:
        failed.set()
        done.wait()
    after_failure = float(tarn.open(name)[0, 0, 0])
    tarn.step(night, name=name)
    return [after_failure, float(tarn.open(name)[0, 0, 0])]
say(control=trial("early", False), late=trial("late", True))
""",
)
if seen["control"] != [0, 1]:
    undecided(str(seen))
verdict(
    seen["late"] == [0, 1], f"a named step adds 1 to 0. [After it failed, after its retry]: {seen}"
)
