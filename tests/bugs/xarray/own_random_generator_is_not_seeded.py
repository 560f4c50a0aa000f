"""An unseeded `random.Random()` in a task is seeded from the program's `random`."""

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
