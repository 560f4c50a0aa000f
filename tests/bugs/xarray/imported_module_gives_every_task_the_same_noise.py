"""If tasks import a package that has `from numpy.random import normal`, each draws its own numbers."""

from _user_script import script
from rig import SCRATCH, Cluster, undecided, verdict

(SCRATCH / "site-packages").mkdir()

seen = script(
    Cluster(),
    """
import dask, importlib
os.chdir("site-packages"), sys.path.insert(0, os.getcwd())
def module(name, *lines):
    with open(name + ".py", "w") as file:
        print(*lines, sep=chr(10), file=file)
    importlib.invalidate_caches()
    return importlib.import_module(name)
def both(function, *arguments):
    try:
        there = dask.delayed(function)(*arguments).compute(scheduler=tarn.scheduler)
    except Exception as error:
        there = repr(error)[:70]
    return [function(*arguments), there]
def importing(name):
    return lambda: importlib.import_module(name).f()

def distinct(name):
    return len(set(dask.compute(*[dask.delayed(importing(name))() for _ in range(8)], scheduler=tarn.scheduler)))
module("control", "import numpy as np", "def f(): return np.random.normal()")
module("noise", "from numpy.random import normal", "def f(): return normal()")
module("seeded", "from numpy.random import rand, seed", "def f():", " seed(3)", " return rand()")
say(control=distinct("control"), distinct=distinct("noise"), seeded_here_and_there=both(importing("seeded")))
""",
)
if not (seen["control"] == 8):
    undecided(str(seen))
verdict(
    seen["distinct"] == 8 and len(set(seen["seeded_here_and_there"])) == 1,
    f"8 tasks drew a number each: {seen}",
)
