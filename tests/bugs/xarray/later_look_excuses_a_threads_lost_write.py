"""A replacement drops no write that another thread made after the values were read."""

from _user_script import script
from rig import Cluster, undecided, verdict

lost = script(
    Cluster(),
    """
import threading
def in_thread(work):
    (thread := threading.Thread(target=work)).start(); thread.join(); time.sleep(0.2)
lost = []
for name in "control", "look", "new_thread":
    values = tarn.save(field(), name).values + 1
    def write(): tarn.open(name)[0, 0, 0] = 9
    def replace():
        try: tarn.save(field().copy(data=values), name, mode="w")
        except tarn.Conflict: pass
    in_thread(write)
    if name == "look": tarn.open(name)[1, 1, 1]
    in_thread(replace) if name == "new_thread" else replace()
    if tarn.open(name)[0, 0, 0] != 9: lost.append(name)
say(lost=lost)
""",
)["lost"]
if "control" in lost:
    undecided(str(lost))
verdict(not lost, f"the write was lost by {lost}")
