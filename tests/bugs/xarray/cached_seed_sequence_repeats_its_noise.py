"""Tasks draw different numbers from a SeedSequence, a BitGenerator or a thread's generator that a package keeps, or are refused."""

from _user_script import script
from rig import SCRATCH, Cluster, verdict

(SITE := SCRATCH / "site-packages").mkdir()
(SITE / "ens.py").write_text(
    """import functools, threading, numpy as np
from numpy.random import PCG64, Generator, SeedSequence, default_rng
root, local = SeedSequence(), threading.local()
rng, bits = functools.cache(lambda _: default_rng(1)), functools.cache(lambda: PCG64(1))
def control(): return rng(1).random()
def spawned(): return default_rng(root.spawn(1)[0]).random()
def bit_generator(): return Generator(bits()).random()
def numpy_key(): return rng(np.int64(7)).random()
def per_thread(): return vars(local).setdefault("rng", default_rng(1)).random()
"""
)
seen = script(
    Cluster(),
    f"sys.path.append('{SITE}')"
    + """
import dask
def distinct(name):
    draw = dask.delayed(lambda: getattr(__import__("ens"), name)())
    return len(set(dask.compute(*[draw() for _ in range(4)], scheduler=tarn.scheduler)))
say(**{one: or_refused(lambda: distinct(one)) for one in ("control", "spawned", "bit_generator", "numpy_key", "per_thread")})
""",
)
verdict(set(seen.values()) <= {4, "refused"}, f"distinct draws of 4 tasks: {seen}")
