"""A seeded generator that tasks only copy or jump from keeps its seed, as under Dask's threads, or is refused."""

from _user_script import script
from rig import SCRATCH, Cluster, verdict

(SITE := SCRATCH / "site-packages").mkdir()
(SITE / "resample.py").write_text(
    """import copy, functools, numpy as np
@functools.cache
def base(): return np.random.default_rng(42)
def shuffled(block): return copy.deepcopy(base()).permutation(block)  # The same order of times at each place.
def noise(member): return np.random.Generator(base().bit_generator.jumped(member)).random()
"""
)
seen = script(
    Cluster(),
    f"sys.path.append('{SITE}')"
    + """
import dask, resample
times = tarn.save(xr.DataArray(np.arange(20.0)[:, None] + np.zeros(8), dims=("time", "x")), "a").chunk({"x": 1})
mixed = times.data.map_blocks(resample.shuffled, meta=np.zeros((0, 0)))
members = [dask.delayed(resample.noise)(k) for k in range(4)]
orders, noises = [[or_refused(lambda: work(one)) for one in (tarn.scheduler, "threads")] for work in (
    lambda one: len({tuple(column) for column in mixed.compute(scheduler=one).T}),
    lambda one: dask.compute(*members, scheduler=one))]
say(orders=orders, same_noise=noises[0] in (noises[1], "refused"))
""",
)
verdict(
    seen["orders"] in ([1, 1], ["refused", 1]) and seen["same_noise"],
    f"orders of times among 8 chunks on the cluster and in threads, and whether jumped() streams agree: {seen}",
)
