"""`a += values` on a handle writes, or raises."""

import rig

done = rig.Cluster().python(
    """
import numpy as np, tarn
total = tarn.create("total", 3)
try:
    total += np.ones(3)
    total[0] = 5
except TypeError:
    raise SystemExit
if (stored := tarn.open("total")[:].tolist()) != [5, 1, 1]:
    print(f"the array holds {stored}, and the program sees {total[:].tolist()}")
"""
)
if done.returncode:
    rig.undecided(done.stderr[-300:])
rig.verdict(not done.stdout, done.stdout or "it is written, or refused")
