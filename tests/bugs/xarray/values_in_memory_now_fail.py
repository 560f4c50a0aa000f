"""Values that the engine has read stay usable after a fork or an append, and `.values` can overwrite a write once told to."""

from _user_script import script
from rig import Cluster, verdict

cluster = Cluster()
seen = script(
    cluster,
    """
import multiprocessing
tarn.save(field(), "a", append_dim="time")
a = xr.open_dataarray("a", engine="tarn")
a.values
def work(k): return float(a[k].sum())
def pool():
    with multiprocessing.Pool(2) as workers: workers.map(work, range(4))
def append():
    tarn.save(field(2.0, 6)[4:], "a", append_dim="time")
    a.mean()
def values():
    tarn.save(field(), "b")
    mine = xr.apply_ufunc(lambda x: np.asarray(x) + 1, tarn.open_dataarray("b")).values
    elsewhere("tarn.open('b')[0, 0, 0] = 9")
    try: tarn.save(mine := xr.DataArray(mine), "b", mode="w")
    except tarn.Conflict: tarn.save(mine.load(), "b", mode="w")
    else: raise tarn.Error("the other program's write was dropped")
failed = []
for use in pool, append, values:
    try: use()
    except tarn.Error as error: failed.append(f"{use.__name__}: {str(error)[:60]}")
say(failed=failed)
""",
)["failed"]
verdict(not seen, f"failed: {seen}")
