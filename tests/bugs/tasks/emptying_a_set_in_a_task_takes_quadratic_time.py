"""A task empties a set of the program's with `pop` in linear time."""

import os

from rig import SCRATCH, Cluster, undecided, verdict

(SCRATCH / "job.py").write_text(
    """import time, dask, tarn
dask.config.set({"tarn.may-differ": True})  # They give their times.
CELLS = {(i, j) for i in range(90) for j in range(90)}
def flood(todo):
    began = time.process_time()
    while todo: todo.pop()
    return time.process_time() - began
def given(): return flood(CELLS)
def remade(): return flood(set(list(CELLS)))
print(*(dask.delayed(one)().compute(scheduler=tarn.scheduler) for one in (remade, given)))
"""
)
done = Cluster(3, "--threads", 1, "--memory", "1G").run(
    os.environ.get("PYTHON", "/usr/bin/python3"), "job.py"
)
if done.returncode:
    undecided(done.stderr[-300:])
control, given = map(float, done.stdout.split())
verdict(
    given < 0.5,
    f"to pop 8,100 cells takes {given:.3f} s of the processor, and {control:.3f} s in a set that the task has made",
)
