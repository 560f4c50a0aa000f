"""Tasks draw their own numbers from a generator that an installed package keeps in a cache, or are refused."""

from _user_script import script
from rig import SCRATCH, Cluster, verdict

(site := SCRATCH / "site-packages").mkdir()
(site / "noise.py").write_text(
    """import functools, numpy as np
@functools.cache
def rng(): return np.random.default_rng(1)
streams = {"tas": np.random.default_rng(1), ("tas", 0): np.random.default_rng(2)}
def control(): return streams["tas"].random()
def cached(): return rng().random()
def keyed(): return streams["tas", 0].random()
"""
)
seen = script(
    Cluster(),
    f"sys.path.append({str(site)!r})"
    + """
import dask, noise
say(**{f.__name__: [or_refused(lambda: len(set(dask.compute(*[dask.delayed(f)() for _ in range(4)], scheduler=one)))) for one in ("sync", tarn.scheduler)]
       for f in (noise.control, noise.cached, noise.keyed)})
""",
)
verdict(
    all(one in ([4, 4], [4, "refused"]) for one in seen.values()),
    f"distinct numbers of 4, [in the program, on the cluster]: {seen}",
)
