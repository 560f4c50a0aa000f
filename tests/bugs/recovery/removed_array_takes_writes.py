"""Once anybody has seen that a name is gone, handles of the old array fail, even if its remover was killed.

Syncs take 0.3 s, which only makes the moment easier to meet.
"""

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
