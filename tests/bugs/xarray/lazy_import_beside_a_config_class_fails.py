"""A task may be given an object of the user's package, and call a function of it. An import inside that is refused until it is moved."""

from _user_script import script
from rig import SCRATCH, Cluster, verdict

(LAB := SCRATCH / "code/lab").mkdir(parents=True)
(LAB / "__init__.py").write_text("from .config import Config\nfrom .physics import run\n")
(LAB / "config.py").write_text("class Config:\n    scale = 2.0\n")
(LAB / "util.py").write_text("def times(block, scale): return block * scale\n")
(LAB / "physics.py").write_text(
    "from .util import times\ndef run(block, config): return times(block, config.scale)\n"
    "def lazy(block, config):\n    from .util import times\n    return times(block, config.scale)\n"
)
seen = script(
    Cluster(),
    """
sys.path.append(os.path.abspath("code"))
import lab, lab.util
tas = tarn.save(field(), "tas").chunk({"time": 2})
def mean(run, config):
    return float(xr.apply_ufunc(run, tas, kwargs={"config": config}, dask="parallelized", output_dtypes=[float]).mean())
say(moved=mean(lab.run, lab.Config()), lazy=or_refused(lambda: mean(lab.physics.lazy, lab.Config())))
""",
)
verdict(seen["moved"] == 2 and seen["lazy"] in (2, "refused"), str(seen))
