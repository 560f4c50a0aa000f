"""A task that imports one of the program's modules gets what the program would, or raises."""

from _user_script import script
from rig import SCRATCH, Cluster, verdict

(SCRATCH / "model.py").write_text(
    """level = 1
SCHEMES = {"dry": lambda x: x, "wet": lambda x: x * level}
def run(x, at):
    global level
    level = at
    return SCHEMES["used"](x)
"""
)
seen = script(
    Cluster(),
    """
import dask, model
model.SCHEMES["used"] = model.SCHEMES["wet"]
def task():
    import model
    return model.run(2, 5)
def there(task): return dask.delayed(task)().compute(scheduler=tarn.scheduler)
say(there=or_refused(lambda: there(task)), moved=there(lambda: model.run(2, 5)), here=task())
""",
)
verdict(seen["there"] in (10, "refused") and seen["moved"] == seen["here"] == 10, str(seen))
