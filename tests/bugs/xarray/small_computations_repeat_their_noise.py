"""Computations of one task each draw different numbers from a generator that a module keeps, or are refused."""

from _user_script import script
from rig import SCRATCH, Cluster, verdict

(SITE := SCRATCH / "site-packages").mkdir()
(SITE / "noise.py").write_text(
    """import functools, numpy as np
generator = functools.cache(lambda: np.random.default_rng(1))
def draw(): return generator().random()
"""
)
seen = script(
    Cluster(),
    f"sys.path.append({str(SITE)!r})"
    + """
import dask, noise
say(distinct=or_refused(lambda: len({dask.delayed(noise.draw)().compute(scheduler=tarn.scheduler) for _ in range(4)})))
""",
)["distinct"]
verdict(seen in (4, "refused"), f"four members drew {seen} distinct numbers")
