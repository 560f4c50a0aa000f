"""A task's module has the program's closures, decorators, aliases, shared objects and classes. Its own import of that may be refused."""

from _user_script import script
from rig import SCRATCH, Cluster, verdict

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
    there = or_refused(lambda: dask.delayed(function)(*arguments).compute(scheduler=tarn.scheduler))
    return [function(*arguments), there]
def importing(name):
    return lambda: importlib.import_module(name).f()

module("control", "K = 1", "def f(): return K").K = 5
closure = module("closure", "def make(k): return lambda: k", "f = make(1)")
closure.f = closure.make(5)
module("alias", "import math as backend", "def f(): return backend.pi if backend.__name__ == 'math' else 0").backend = np
scaled = "import functools", "def scaled(k): return lambda g: functools.wraps(g)(lambda: k * g())"
for factor in 2, 30:  # The second only edits the file.
    module("edited", *scaled, f"@scaled({factor})", "def f(): return 1")
module("shared", "UNSET = object()", "OPTIONS = {'fill': UNSET}", "def f(): return OPTIONS['fill'] is UNSET").OPTIONS["n"] = 1
kinds = module("kinds", "import enum", "class Kind(enum.Enum):", " A = 1")
seen = {name: both(importing(name)) for name in ("control", "closure", "alias", "edited", "shared")}
for name in list(seen):
    seen[f"{name} at the top"] = both(lambda one=sys.modules[name]: one.f())
say(**seen, enum=both(lambda kind: kind == importlib.import_module("kinds").Kind.A, kinds.Kind.A))
""",
)
verdict(
    all(
        here == there or (there == "refused" and "top" not in name)
        for name, (here, there) in seen.items()
    ),
    f"[in the program, in a task]: {seen}",
)
