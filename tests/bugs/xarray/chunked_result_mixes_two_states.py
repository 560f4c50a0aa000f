"""A Dask computation with an operand that was computed before `.chunk()` reads the stored array at two instants.

Promise: docs/program/dask.md, "A computation that reads the cluster's arrays runs there, and sees them as they were at
one instant." docs/program/xarray.md, "Each computation starts again from the stored arrays, as they are at one instant."
What happens: another program gives all elements one value in each write, so every anomaly is 0 at every instant.
`tarn.save(tas.chunk() - tas.mean("time"), ...)` saves anomalies that are not 0.
Expected: zeros, as when the mean is taken of the chunks, or a Conflict.
How often: a third or more of the saves beside a busy writer (3 of 3 runs).
Cause (read): python/tarn/_graphs/running.py, `_Arrays._add` computes each operand that is not a stored box into a hidden
array by `staged([part])`, each from a snapshot of its own. `job.run` then takes another, and nothing compares them.
"""

# Open bug: expected to fail.

from _user_script import script
from rig import Cluster, undecided, verdict

seen = script(
    Cluster(),
    """
tas = tarn.save(field(0.0, 8), "tas")
chunks = tas.chunk({"time": 2})
start_writer("tas")
def largest(anomaly):
    found = []
    for _ in range(20):
        try:
            found.append(float(abs(tarn.save(anomaly, "anomaly", mode="w")).max()))
        except tarn.Conflict:
            pass
    return found
say(control=largest(chunks - chunks.mean("time")), mixed=largest(chunks - tas.mean("time")))
""",
)
if any(seen["control"]) or not seen["control"]:
    undecided(f"with the mean of the chunks: {seen['control']}")
verdict(
    bool(seen["mixed"]) and not any(seen["mixed"]),
    f"the anomalies are 0 at every instant, and the largest in each save were {seen['mixed']}",
)
