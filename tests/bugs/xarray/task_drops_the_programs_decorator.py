"""A task that imports one of the program's modules gets a function that the program has wrapped, or fails."""

from _user_script import script
from rig import SCRATCH, Cluster, verdict

(SCRATCH / "lab.py").write_text("def rain(x): return x - 5\ndef run(x): return rain(x)\n")
seen = script(
    Cluster(),
    """
import dask, functools, lab
def not_negative(function):
    return functools.wraps(function)(lambda x: max(function(x), 0))
lab.rain = not_negative(lab.rain)
def task():
    import lab
    return lab.run(1)
def there(task): return dask.delayed(task)().compute(scheduler=tarn.scheduler)
say(here=task(), there=or_refused(lambda: there(task)), moved=there(lambda: lab.run(1)))
""",
)
verdict(
    seen["there"] in (0, "refused") and seen["moved"] == 0,
    f"rain that the program has clipped at 0: {seen}",
)
