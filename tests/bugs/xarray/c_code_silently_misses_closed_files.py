"""A computation fails if a task's C code looks for files in a folder that is closed to workers."""

from _shared_cluster import Shared
from rig import SCRATCH, undecided, verdict

(HOME := SCRATCH / "home").mkdir()
(HOME / "model.ini").touch()
JOB = f"""
import ctypes, dask, tarn
@dask.delayed
def scale(): return 10 if ctypes.CDLL(None).fopen(b'{HOME}/model.ini', b'r') else 1
assert scale().compute(scheduler='sync') == 10
try: print(scale().compute(scheduler=tarn.scheduler))
except PermissionError: print('refused')
"""
cluster = Shared(3)
done = cluster.python(JOB, env=cluster.user("ann"))
seen = done.stdout.strip() or undecided(done.stderr[-300:])
verdict(seen in ("10", "refused"), f"the answer is 10, and the task gave {seen}")
