"""A Dask task that asks whether a relative path exists gives the program's answer, or raises."""

import os

from _shared_cluster import Shared
from rig import SCRATCH, undecided, verdict

(HOME := SCRATCH / "home").mkdir()
(HOME / "masks").mkdir()
(HOME / "masks/a.txt").write_text("1")
os.chown(HOME, 12345, 12345)
JOB = """
import dask, os, pathlib, tarn
def optional(): return int(open('masks/a.txt').read()) if os.path.exists('masks/a.txt') else 0
def listed(): return sum(int(one.read_text()) for one in pathlib.Path('masks').glob('*.txt'))
for task in optional, listed:
    assert task() == 1
    try: print(dask.delayed(task)().compute(scheduler=tarn.scheduler))
    except PermissionError: print('refused')
"""
cluster = Shared(3)
ann = cluster.user("ann")


def found(mode: int) -> list[str]:
    HOME.chmod(mode)
    done = cluster.python(JOB, env=ann, cwd=HOME)
    return done.stdout.split() or undecided(done.stderr[-300:])


control, seen = found(0o755), found(0o700)
verdict(
    {*control, *seen} <= {"refused", "1"},
    f"os.path.exists and Path.glob find 1 file. From a home of mode 755: {control}. Of mode 700: {seen}",
)
