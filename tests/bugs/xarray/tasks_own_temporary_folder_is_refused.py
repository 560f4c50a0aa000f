"""A task may remove a temporary folder whose names are also in the program's closed folder."""

from _shared_cluster import Shared
from rig import SCRATCH, undecided, verdict

(HOME := SCRATCH / "home").mkdir()
JOB = """
import os, tempfile, dask, tarn
def task():
    with tempfile.TemporaryDirectory() as folder:
        os.mkdir(folder + "/out")
    return "ran"
print(dask.delayed(task)().compute(scheduler=tarn.scheduler))
"""
cluster = Shared(3)
ann = cluster.user("ann")


def said() -> str:
    done = cluster.python(JOB, env=ann, cwd=HOME)
    return (done.stdout or done.stderr).splitlines()[-1]


if (control := said()) != "ran":
    undecided(control)
(HOME / "out").mkdir()
verdict((seen := said()) == "ran", seen)
