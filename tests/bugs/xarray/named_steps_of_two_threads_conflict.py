"""Named steps of two threads that share no array don't conflict."""

from _user_script import script
from rig import Cluster, undecided, verdict

seen = script(
    Cluster(),
    """
import threading
def trial(prefix, named):
    def step(key, work):
        return tarn.step(work, name=prefix + key if named else None)
    began, ended = threading.Event(), threading.Event()
    def short():
        began.wait()
        step("short", lambda: tarn.save(field(), prefix + "short"))
        ended.set()
    threading.Thread(target=short).start()
    try:
        return step("long", lambda: (began.set(), ended.wait(30), tarn.save(field(), prefix + "long")))
    except tarn.Conflict as error:
        return str(error)[:100]
tarn.save(field(), "first")
say(control=trial("u", False), named=trial("n", True))
""",
)
if not (seen["control"] is True):
    undecided(str(seen))
verdict(seen["named"] is True, f"two threads' steps on different arrays: {seen}")
