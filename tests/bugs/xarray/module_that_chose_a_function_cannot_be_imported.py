"""A task can import a module whose file is unchanged, after the module has put one of its functions in a global."""

from _user_script import script
from rig import SCRATCH, Cluster, verdict

(SCRATCH / "code").mkdir()
(SCRATCH / "code/schemes.py").write_text(
    """
def same(block): return block
def double(block): return block * 2
method = same
def use(name):
    global method
    method = globals()[name]
"""
)
seen = script(
    Cluster(),
    """
sys.path.append(os.path.abspath("code"))
import schemes
tas = tarn.save(field(), "tas").chunk({"time": 2})
def task(block):
    import schemes
    return schemes.double(block)
def mean():
    try: return float(xr.apply_ufunc(task, tas, dask="parallelized", output_dtypes=[float]).mean())
    except RuntimeError as error: return str(error)
control = mean()
schemes.use("double")
say(control=control, chosen=mean())
""",
)
verdict(all(one == 2 for one in seen.values()), str(seen))
