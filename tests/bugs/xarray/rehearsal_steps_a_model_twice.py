"""A task's result is that of one run of its function, also if its module keeps a generator."""

from _user_script import script
from rig import SCRATCH, Cluster, undecided, verdict

MODEL = """import numpy as np
rng = np.random.default_rng({})
day, rain = 0, 0.0
def run(days):
    global day, rain
    for _ in range(days):
        day, rain = day + 1, rain + {}
    return day
"""
(SITE := SCRATCH / "site-packages").mkdir()
(SITE / "control.py").write_text(MODEL.format("", "1"))
(SITE / "unseeded.py").write_text(MODEL.format("", "rng.random()"))
(SITE / "seeded.py").write_text(MODEL.format("42", "rng.random()"))
seen = script(
    Cluster(),
    """
import dask
sys.path.append(os.path.abspath("site-packages"))
def days(name):
    return or_refused(lambda: dask.delayed(lambda: __import__(name).run(10))().compute(scheduler=tarn.scheduler))
say(control=days("control"), unseeded=days("unseeded"), seeded=days("seeded"), seeded_again=days("seeded"))
""",
)
if seen["control"] != 10:
    undecided(str(seen))
verdict(
    set(seen.values()) <= {10, "refused"},
    f"a lone task ran a model for 10 days, and it reached day {seen}",
)
