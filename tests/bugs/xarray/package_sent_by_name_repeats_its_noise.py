"""Tasks draw different numbers from their package's generator, also if they are given one of its objects, or are refused."""

from _user_script import script
from rig import SCRATCH, Cluster, verdict

(LAB := SCRATCH / "lab").mkdir()
(LAB / "__init__.py").write_text("from .config import Config\nfrom .noise import perturb\n")
(LAB / "config.py").write_text("class Config:\n    size = 1\n")
(LAB / "util.py").write_text("def scaled(x, by): return x * by\n")
(LAB / "noise.py").write_text(
    """import numpy as np
from .util import scaled
rng = np.random.default_rng()
def perturb(block, config=None):
    return block + scaled(rng.random(block.shape), config.size if config else 1)
"""
)
seen = script(
    Cluster(),
    """
import lab
members = tarn.save(field(0, 8), "zero").chunk({"time": 1})
def distinct(name, **options):
    made = xr.apply_ufunc(lab.perturb, members, kwargs=options, dask="parallelized", output_dtypes=[float])
    return len({one.tobytes() for one in tarn.save(made, name).values})
say(plain=or_refused(lambda: distinct("a")), with_config=or_refused(lambda: distinct("b", config=lab.Config())))
""",
)
verdict(set(seen.values()) <= {8, "refused"}, f"distinct members of 8: {seen}")
