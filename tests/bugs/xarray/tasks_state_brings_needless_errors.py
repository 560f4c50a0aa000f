"""Three computations that worked on the release now fail, or fail with a false reason."""

from _user_script import script
from rig import SCRATCH, Cluster, undecided, verdict

(SCRATCH / "model").mkdir()

seen = script(
    Cluster(),
    """
import dask, importlib
os.chdir("model"), sys.path.insert(0, os.getcwd())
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

import contextlib, tempfile
seen = {"control": both(lambda: 2)}
with np.errstate(divide="call", call=lambda *_: None):
    seen["errcall"] = both(lambda: bool(np.ones(1) / 0))
def fails():
    with tempfile.TemporaryFile():
        raise OSError(5, "bad input")
try:
    dask.delayed(fails)().compute(scheduler=tarn.scheduler)
except Exception as error:
    seen["eio"] = ["[Errno 5] bad input", str(error)[-30:]]
module("moved", "def f(): return 1")
both(importing("moved"))
os.rename("moved.py", "other.py")
say(**seen, moved=both(lambda: 2))
""",
)
if not (seen["control"] == [2, 2]):
    undecided(str(seen))
verdict(all(here == there for here, there in seen.values()), f"[expected, got]: {seen}")
