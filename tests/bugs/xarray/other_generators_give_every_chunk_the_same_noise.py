"""Chunks get their own numbers from a program's SeedSequence or BitGenerator, or a generator that a task made, or are refused."""

import os

from _user_script import script
from rig import Cluster, verdict

seen = script(
    Cluster(),
    f"options = {dict(scheduler='sync') if 'CONTROL' in os.environ else {}}"
    + """
import dask
a = tarn.save(field(), "a").chunk(time=1).data
seeds, bits = np.random.SeedSequence(1), np.random.PCG64(1)
def distinct(*work): return or_refused(lambda: len(set(a.map_blocks(*work, dtype=float).compute(**options)[:, 0, 0])))
say(
    spawned=distinct(lambda x: x + np.random.default_rng(seeds.spawn(1)[0]).normal()),
    bits=distinct(lambda x: x + np.random.Generator(bits).normal()),
    made=distinct(lambda x, rng: x + rng.normal(), dask.delayed(np.random.default_rng)(1)),
)
""",
)
verdict(set(seen.values()) <= {4, "refused"}, f"distinct numbers in 4 chunks: {seen}")
