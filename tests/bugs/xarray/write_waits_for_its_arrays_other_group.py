"""A write to a healthy block doesn't wait for its array's other groups, though a result is held."""

from _user_script import script
from rig import Cluster, undecided, verdict

cluster = Cluster(7)
seen = script(
    cluster,
    f"pids = {[cluster.pid(4), cluster.pid(5)]}"
    + """
def seconds(call):
    start = time.time(); call(); return round(time.time() - start, 1)
a = tarn.create("a", 4096, block=(16,))
held = xr.apply_ufunc(lambda v: np.asarray(v) * 2, tarn.open_dataarray("a"))
for pid in pids: os.kill(pid, 9)
a[2048]
say(write=seconds(lambda: a.fetch_add(2048, 1)), value=a[2048])
""",
    env={"TARN_WAIT": "20"},
)
if seen["value"] != 1:
    undecided(str(seen))
verdict(seen["write"] < 15, f"with TARN_WAIT=20, the write took {seen['write']} s")
