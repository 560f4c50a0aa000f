"""After random.seed(1), a computation repeats, also if a package makes an unseeded generator at its first use. That may be refused."""

from _user_script import script
from rig import SCRATCH, Cluster, undecided, verdict

(SITE := SCRATCH / "site-packages").mkdir()
(SITE / "noise.py").write_text(
    """import functools, numpy as np
rng = functools.cache(lambda: np.random.default_rng())
def kept(block): return block + rng().random(block.shape)
def control(block): return block + np.random.default_rng().random(block.shape)
"""
)
seen = script(
    Cluster(),
    f"sys.path.append('{SITE}')"
    + """
import noise
zero = tarn.save(field(0.0), "zero").chunk({"time": 1})
def total(function):
    made = xr.apply_ufunc(function, zero, dask="parallelized", output_dtypes=[float]).sum()
    random.seed(1)
    return or_refused(lambda: float(made))
say(**{one.__name__: [total(one) for _ in range(3)] for one in (noise.control, noise.kept)})
""",
)
if len(set(seen["control"]) - {"refused"}) != 1:
    undecided(str(seen))
verdict(
    len(set(seen["kept"])) == 1,
    f"three computations, each after random.seed(1), gave {seen['kept']}",
)
