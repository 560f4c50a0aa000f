"""A task may be given an object of the user's package, and call a function of it that has an import inside."""

from _user_script import script
from rig import SCRATCH, Cluster, verdict

(LAB := SCRATCH / "code/lab").mkdir(parents=True)
(LAB / "__init__.py").write_text("from .config import Config\nfrom .physics import run\n")
(LAB / "config.py").write_text("class Config:\n    scale = 2.0\n")
(LAB / "util.py").write_text("def times(block, scale): return block * scale\n")
(LAB / "physics.py").write_text(
    "def run(block, config):\n    from .util import times\n    return times(block, config.scale)\n"
)
seen = script(
    Cluster(),
    """
sys.path.append(os.path.abspath("code"))
import lab, lab.util, types
tas = tarn.save(field(), "tas").chunk({"time": 2})
def mean(config):
    try: return float(xr.apply_ufunc(lab.run, tas, kwargs={"config": config}, dask="parallelized", output_dtypes=[float]).mean())
    except RuntimeError as error: return str(error)
say(control=mean(types.SimpleNamespace(scale=2.0)), own_class=mean(lab.Config()))
""",
)
verdict(all(one == 2 for one in seen.values()), str(seen))
