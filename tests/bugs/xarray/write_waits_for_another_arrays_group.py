"""Writes and computations on a healthy array don't wait for a group that has none of its blocks, as in 0.4.0."""

from _user_script import script
from rig import Cluster, undecided, verdict

cluster = Cluster(7)
seen = script(
    cluster,
    f"pids = {[cluster.pid(4), cluster.pid(5)]}"
    + """
def here(): return xr.apply_ufunc(lambda v: np.asarray(v) * 2, tarn.open_dataarray("a"))
def seconds(call):
    start = time.time(); call(); return round(time.time() - start, 1)
a, other = tarn.create("a", 4), tarn.create("other", 4096, block=(16,))
held = here()
for pid in pids: os.kill(pid, 9)
time.sleep(3)
say(read=seconds(lambda: a[0]), write=seconds(lambda: a.fetch_add(0, 1)), apply_ufunc=seconds(here))
""",
    env={"TARN_WAIT": "10"},
)
if seen["read"] > 1:
    undecided(str(seen))
verdict(max(seen.values()) < 1.5, f"with TARN_WAIT=10, seconds for {seen}")
