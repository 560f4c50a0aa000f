"""Python dies of a segmentation fault when a long running total is dropped.

Promise: docs/program/xarray.md: "An operation only notes what to compute", and `a += b` makes a new `a`. Nothing limits how often.
Happens: after `total = total + x` for each hour of 40 years, the interpreter crashes as `total` is freed.
Expected: no crash. An error that says that the formula is too long would do. A year's hours are the control.
How often: always, from some 200,000 operations with a stack of 8 MiB, and from fewer on a thread with a smaller one.
Cause: src/caller/dynamic/expressions/expression.hpp, Node, owns its inputs, so its destructor recurses to the formula's depth.
"""

# Open bug: expected to fail.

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
