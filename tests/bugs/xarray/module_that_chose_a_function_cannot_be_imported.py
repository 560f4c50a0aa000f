"""A task gets the function that a module has put in a global. Its own import of that module may be refused."""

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
    return schemes.method(block)
def mean(task):
    return float(xr.apply_ufunc(task, tas, dask="parallelized", output_dtypes=[float]).mean())
schemes.use("double")
say(moved=mean(lambda block: schemes.method(block)), lazy=or_refused(lambda: mean(task)))
""",
)
verdict(seen["moved"] == 2 and seen["lazy"] in (2, "refused"), str(seen))
