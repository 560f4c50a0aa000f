"""Tasks that share a SeedSequence, or a generator that another task has made, each draw their own numbers."""

# Open bug: expected to fail.

from _user_script import script
from rig import Cluster, undecided, verdict

seen = script(
    Cluster(),
    """
import dask
def distinct(draw, source):
    draws = [dask.delayed(draw)(source) for _ in range(4)]
    return [len(set(dask.compute(*draws, scheduler=one))) for one in ("sync", tarn.scheduler)]
say(control=distinct(lambda one: one.random(), np.random.default_rng(1)),
    made=distinct(lambda one: one.random(), dask.delayed(np.random.default_rng)(1)),
    spawned=distinct(lambda one: np.random.default_rng(one.spawn(1)[0]).random(), np.random.SeedSequence(1)))
""",
)
if seen["control"] != [4, 4]:
    undecided(str(seen))
verdict(
    all(one == [4, 4] for one in seen.values()),
    f"distinct numbers of 4, [in the program, on the cluster]: {seen}",
)
