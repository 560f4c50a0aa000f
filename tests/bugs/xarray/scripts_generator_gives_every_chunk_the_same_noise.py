"""Names that are bound to the global generators, as by `from random import gauss`, give each chunk its own numbers."""

from _user_script import script
from rig import SCRATCH, Cluster, undecided, verdict

(SCRATCH / "noise.py").write_text(
    "from numpy.random import normal\ndef add(c): return c + normal(size=c.shape)\n"
)
seen = script(
    Cluster(),
    """
from numpy.random import normal
from random import gauss
from scipy.stats import norm
import noise
members = tarn.save(field(0.0, 8), "zeros").chunk({"time": 1})
def distinct(function):
    result = xr.apply_ufunc(function, members, dask="parallelized", output_dtypes=[float])
    here, saved = result.compute(scheduler="threads"), tarn.save(result, "ensemble", mode="w")
    return [len(set(one.values[:, 0, 0])) for one in (here, saved)]
say(control=distinct(lambda c: c + np.random.normal(size=c.shape)), normal=distinct(lambda c: c + normal(size=c.shape)),
    gauss=distinct(lambda c: c + gauss(0, 1)), scipy=distinct(lambda c: c + norm.rvs(size=c.shape)), module=distinct(noise.add))
""",
)
if seen.pop("control") != [8, 8] or any(here != 8 for here, _ in seen.values()):
    undecided(str(seen))
verdict(
    all(one == [8, 8] for one in seen.values()),
    f"distinct members of 8, [in the program, saved by the cluster]: {seen}",
)
