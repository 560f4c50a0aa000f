"""On a shared cluster, a user whose Dask settings are in a file of their own can compute."""

from _shared_cluster import Shared
from rig import SCRATCH, undecided, verdict

(FILE := SCRATCH / "dask.yaml").write_text("array: {chunk-size: 64MiB}\n")
JOB = """
import tarn
tarn.remove('x'); tarn.create('x', (4, 10), dims=('t', 'y'))[...] = 1
try: print(float(tarn.open_dataarray('x', chunks={'t': 2}).sum()))
except PermissionError as error: print(error)
"""
cluster = Shared(3)
ann = cluster.user("ann")
if (control := cluster.python(JOB, env=ann).stdout.strip()) != "40.0":
    undecided(control)
seen = cluster.python(JOB, env=ann | {"DASK_CONFIG": str(FILE)}).stdout.strip()
verdict(seen == "40.0", f"a sum of 40 with DASK_CONFIG set: {seen}")
