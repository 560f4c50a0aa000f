"""If a program is killed while it removes an array, others' handles go on reading and writing it after it is gone.

Promise: docs/guarantees.md, "Creating, removing, renaming and listing arrays are linearizable too", and "An acknowledged write
is saved".
What happens: a program is killed during `tarn.remove("count")`. Another sees that the array is gone, and makes a new one of that
name. Its handle of the OLD array then still gives the old values, and a write through it is acknowledged. Seconds later the
same handle fails, and the write is in no array that has a name. So the removal took effect both before and after that write.
No node fails. Syncs take 0.3 s, which only makes the moment easier to meet.
Expected: once anybody has seen the name gone, the old handle fails, as it does if the remover lives.
How often: 3 of 3 runs.
Cause (read): `Service::Parts::apply` in store/catalog/service.cpp frees the name, and leaves it to the caller's FinishRemoval
to tell the groups. Otherwise they hear at the steward's next round, up to 5 s later. Open, List and Create don't wait for that.
"""

# Open bug: expected to fail.

import os

from _nodes import client, slow_syncs
from rig import Cluster, undecided, verdict

os.environ |= slow_syncs()
cluster = Cluster(3)
ROUND = """
import subprocess, time
REMOVER = "import tarn; tarn.open('count'); print(flush=True); tarn.remove('count')"
def one_round(kills):
    old = tarn.create("count", (4,), "int64")
    old[0] = 1
    remover = subprocess.Popen([sys.executable, "-c", REMOVER], stdout=subprocess.PIPE)
    remover.stdout.readline()
    if kills:
        time.sleep(0.15)
        remover.kill()
    remover.wait()
    end = time.monotonic() + 10
    while "count" in tarn.names(""):
        assert time.monotonic() < end, "the removal did not take effect"
    new = tarn.create("count", (4,), "int64")
    try:
        before = old.fetch_add(0, 10)
    except tarn.Error:
        tarn.remove("count")
        return None
    return f"the name was gone and taken anew, yet fetch_add on the old handle was acknowledged and gave {before}; count[0] is {new[0]}"
"""
if (said := client(cluster, ROUND + "print(one_round(False))")) != "None":
    undecided(f"the control failed: {said}")
said = client(
    cluster, ROUND + "print(next(filter(None, (one_round(True) for _ in range(6))), None))"
)
if said.startswith("failed"):
    undecided(said)
verdict(said == "None", "the old handle always failed" if said == "None" else said)
