"""A restore that fails at its end, as its array's name has been taken meanwhile, undoes no step."""

import signal
import time

from _shared_cluster import Shared
from rig import TARN, undecided, verdict

JOB = """
import numpy as np, tarn, xarray as xr
def job(p, days):
    "Each night's step computes a map, which is then added to a series."
    if not tarn.names(p): tarn.create(p + 'series', (0, 2 << 20), dims=('time', 'x'), growing=True)
    for day in range(days):
        today = lambda: xr.DataArray(day + np.random.random((1, 2 << 20)), dims=('time', 'x'))
        if tarn.step(lambda: tarn.save(today(), p + 'today'), name=f'{p}night-{day}'):
            tarn.open(p + 'series').append(tarn.open(p + 'today')[...])
            tarn.remove(p + 'today', now=True)
            tarn.accept_job('ann')
    print(tarn.open(p + 'series')[:, 0].astype(int).tolist())
"""


def resumed(with_restore: bool) -> str:
    cluster = Shared(3)
    ann = cluster.user("ann")

    def python(text: str) -> str:
        done = cluster.python(JOB + text, env=ann)
        return undecided(done.stderr[-300:]) if done.returncode else done.stdout.strip()

    def written() -> int:
        stats = (open(f"/proc/{node.pid}/io").read().split() for node in cluster.nodes.values())
        return sum(int(words[words.index("wchar:") + 1]) for words in stats)

    python("job('ann/', 2)")
    if cluster.tarn("backup", cluster.top / "backups").returncode:
        undecided("the backup failed")
    python("job('ann/', 4); tarn.rename('ann/series', 'misplaced')")
    if with_restore:
        time.sleep(3)
        before = written()
        restore = cluster.start(TARN, "restore", cluster.top / "backups", "ann/", "--job", "ann")
        while written() < before + (1 << 20) and restore.poll() is None:
            time.sleep(0.001)
        restore.send_signal(signal.SIGSTOP)
    python("tarn.rename('misplaced', 'ann/series')")
    if with_restore:
        restore.send_signal(signal.SIGCONT)
        if "No array was restored" not in (said := "".join(restore.communicate())):
            undecided(f"the restore said {said}")
        print(said)
    got = python("job('ann/', 5)")
    cluster.down()
    return got


RIGHT = "[0, 1, 2, 3, 4]"
if (control := resumed(False)) != RIGHT:
    undecided(f"with no restore: {control}")
got = resumed(True)
verdict(got == RIGHT, f"after a restore that failed, the job's series has the nights {got}")
