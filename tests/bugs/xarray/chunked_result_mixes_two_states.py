"""A Dask computation with an operand that has no chunks is of one instant, and ends beside a busy
writer.
"""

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
