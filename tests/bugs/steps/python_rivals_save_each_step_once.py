"""Rivals that run one Python job save each step once, while they are killed, backups are taken and the groups split."""

import random
import time

from _job import tarn
from _nodes import settle, status, until
from rig import Cluster, must, undecided, verdict

# It prints the number of each step that it saves. Once there is a file "last" it saves one, and prints the total.
JOB = """
import itertools, os, tarn
def night(): tarn.save(tarn.open_dataarray("total") + 1, "total", mode="w")
def count(): return sorted(set(tarn.open("total")[...].tolist()))
for k in itertools.count():
    while True:
        try:
            ran = tarn.step(night, name=f"nights/{k}")
            break
        except tarn.Conflict:
            pass
    if ran: print(k + 1, flush=True)
    if ran and os.path.exists("last"): break
print(*count())
"""


def resume(cluster: Cluster) -> None:
    done = cluster.python(JOB, limit=300)
    if done.returncode or len(set(done.stdout.splitlines())) != 1:
        verdict(False, f"steps and total: {done.stdout.split()} {done.stderr[-400:]}")


cluster = Cluster(3)
CREATE = "import tarn\ntarn.create('total', 48, 'int64', distribution='cyclic', block=[1])"
must("/usr/bin/python3", "-c", CREATE, env=cluster.env)
groups = len(status(cluster)["groups"])
for turn in range(3):
    rivals = [cluster.start("/usr/bin/python3", "-c", JOB) for _ in range(2)]
    SAVED = f"import tarn\nassert tarn.open('total')[0] > {4 * turn}"
    if not until(lambda: cluster.python(SAVED).returncode == 0, 120):
        undecided("the job did not begin")
    tarn(cluster, "backup", f"backup-{turn}")
    for _ in range(2):
        tarn(cluster, "add")
    time.sleep(random.random())
    for rival in rivals:
        rival.kill()
        if "Traceback" in (errors := rival.communicate()[1]):
            verdict(False, errors[-600:])
if not until(lambda: len(status(cluster)["groups"]) > groups, 120):
    undecided("the groups did not split")
settle(cluster, 120)
open("last", "w").close()
resume(cluster)
for turn in range(3):
    tarn(cluster, "rm", "total")
    tarn(cluster, "restore", f"backup-{turn}", "--job", "nights")
    resume(cluster)
verdict(True, "the total was the number of steps, also after each restore")
