"""An option that the program set after importing a module doesn't change what that module computed at its import."""

from _dask_script import script
from rig import undecided, verdict

seen = script(
    """
install("conf", "ceiling = 100")
install("model", "import conf\\nTWICE = conf.ceiling * 2")
import conf, model
def task(chunk):
    import conf
    import model
    return np.where(chunk == 1, model.TWICE, chunk)
formula = by_chunk(task, days(9))
control = saved(formula)
conf.ceiling = 0
say(control=control, saved=saved(formula), plain=formula.compute(scheduler="sync").values[:, 0].tolist())
"""
)
if seen["control"] != seen["plain"]:
    undecided(str(seen))
verdict(seen["saved"] in (None, seen["plain"]), str(seen))
