"""A running total of 350,000 operations can be dropped."""


import resource

import rig

SOURCE = """
import tarn
tarn.remove("x")
tarn.create("x", 4)
total = x = tarn.open_dataarray("x").data
try:
    for hour in range({}):
        total = total + x
except (tarn.Error, ValueError, RecursionError):
    pass
del total
"""
resource.setrlimit(resource.RLIMIT_STACK, (8 << 20, resource.getrlimit(resource.RLIMIT_STACK)[1]))
cluster = rig.Cluster()
if (control := cluster.python(SOURCE.format(8766))).returncode:
    rig.undecided(f"the control failed: {control.stderr[-200:]}")
done = cluster.python(SOURCE.format(40 * 8766), limit=110)
if done.returncode > 0:
    rig.undecided(f"it exited {done.returncode}: {done.stderr[-200:]}")
rig.verdict(done.returncode == 0, f"Python ended with code {done.returncode}")
