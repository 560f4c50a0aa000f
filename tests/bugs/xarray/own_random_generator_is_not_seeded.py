"""An unseeded `random.Random()` in a task is seeded by the system, so a repeated task gives other bits.

Promise: docs/program/dask.md, "Unseeded generators of `random`, NumPy and numba are seeded from your program's `random`.
Call `random.seed(1)` before a computation to make it repeatable."
What happens: two runs of one seeded script give different means. `random.random()` in the task gives the same.
Expected: the same mean.
How often: always (3 of 3 runs).
Cause (read): python/tarn/_graphs/interpreter.py, `Chance` replaces only SystemRandom.getrandbits. `Random.seed(None)` is C's.
"""

# Open bug: expected to fail.

from _user_script import script
from rig import Cluster, undecided, verdict

TEXT = """
tas = tarn.save(field(0.0), "tas", mode="w").chunk({"time": 1})
noisy = xr.apply_ufunc(lambda x: x + %s.random(), tas, dask="parallelized", output_dtypes=[float]).mean()
random.seed(1)
say(mean=float(noisy))
"""
cluster = Cluster()
control, own = (
    [script(cluster, TEXT % source)["mean"] for _ in range(2)]
    for source in ("random", "random.Random()")
)
if control[0] != control[1]:
    undecided(f"with the module's generator: {control}")
verdict(own[0] == own[1], f"two runs after random.seed(1) gave {own}")
