"""A Dask task on the cluster silently lacks the program's environment and NumPy's error mode, so its answer differs.

Promise: docs/program/dask.md, "Whatever works with Dask then works here". Its list of what a task can't do names neither.
docs/guarantees.md, promise 4: where code runs "never changes the output".
What happens: the script is started with WARMING=2, and its function adds `float(os.environ.get("WARMING", 0))`. Dask's own
scheduler gives 7, and the cluster saves 5. After `np.seterr(all="raise")`, a division by zero saves infinities.
Expected: 7, or an error. Only that decides the verdict.
How often: always (3 of 3 runs).
Cause (read): python/tarn/_graphs/packing.py, `command` starts an interpreter with SETTINGS alone, and `common` carries
the path, the folder and the warnings' filters, but no environment.
"""

# Open bug: expected to fail.

from _user_script import script
from rig import Cluster, undecided, verdict

seen = script(
    Cluster(),
    """
tas = tarn.save(field(5.0), "tas").chunk({"time": 1})
def warmed(x): return x + float(os.environ.get("WARMING", 0))
result = xr.apply_ufunc(warmed, tas, dask="parallelized", output_dtypes=[float])
here = float(result.mean().compute(scheduler="threads"))
try:
    there = float(tarn.save(result, "warmed").mean())
except Exception as error:
    there = repr(error)
say(here=here, there=there)
""",
    env={"WARMING": "2"},
)
if seen["here"] != 7:
    undecided(str(seen))
verdict(
    seen["there"] == 7 or "WARMING" in str(seen["there"]),
    f"with WARMING=2, Dask's threads give {seen['here']}, and the cluster saves {seen['there']}",
)
