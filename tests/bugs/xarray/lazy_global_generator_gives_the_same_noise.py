"""Tasks draw their own numbers from a seeded generator that a global gets at its first use, or are refused."""

from _user_script import script
from rig import Cluster, verdict

seen = script(
    Cluster(),
    """
import dask
rng = None
def draw():
    global rng
    rng = rng or np.random.default_rng(1)
    return rng.random()
say(distinct=or_refused(lambda: len(set(dask.compute(*[dask.delayed(draw)() for _ in range(4)], scheduler=tarn.scheduler)))))
""",
)["distinct"]
verdict(seen in (4, "refused"), f"four tasks drew {seen} distinct numbers")
