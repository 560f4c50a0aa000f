"""After a worker's loss, all tasks of a Dask computation have used one value of an earlier task.

That task draws from a generator which is seeded by the clock. An error is right too.
"""

from _lost_worker import run_losing
from rig import Cluster, undecided, verdict

SOURCE = """
import time, dask, numpy as np, tarn
def draw_weight(): return np.random.default_rng(time.time_ns()).random()
def member(number, weight): return time.sleep(0.25) or weight
print(dask.delayed(abs)(1).compute(scheduler=tarn.scheduler), flush=True)
weight = dask.delayed(draw_weight)()
try:
    print(*set(dask.compute(*[dask.delayed(member)(k, weight) for k in range(48)], scheduler=tarn.scheduler)))
except tarn.Error:
    print("refused")
"""
cluster = Cluster(3, "--threads", 1, "--memory", "512M")
for node in (None, 1, 2):
    said = run_losing(cluster, ["/usr/bin/python3", "-c", SOURCE], node, 3, 90)
    if said is None or (node is None and len(said.split()) != 1):
        undecided(f"the computation gave {said}")
    if len(said.split()) > 1:
        verdict(
            False, f"after node {node}'s worker was killed, the members had used the weights {said}"
        )
verdict(True, "all members used one weight")
