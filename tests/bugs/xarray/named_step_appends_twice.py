"""A named Python step that uses `Array.append` or `fetch_add` takes effect twice when its job is killed and run again.

Promise: docs/guarantees.md, promise 3, and docs/program/xarray.md, "A step with a name is saved at most once". That page excuses it:
"A step refuses `append_dim=`, and writes through a `tarn.Array` are not part of it".
What happens: a night's step appends a map, counts it, and saves the mean. The job is killed just before the function returns.
The map and the count are there without the mean. The job runs again under the same name, and the array has that night twice.
Expected: one map and a count of one, or a refusal that writes nothing, as `append_dim=` gets.
How often: 3 of 3 runs.
Cause (read): `Array.append`, `fetch_add`, `compare_exchange` and `__setitem__` in python/tarn/_array.py don't ask `is_in_step`.
"""

# Open bug: expected to fail.

from rig import Cluster, undecided, verdict

cluster = Cluster()
JOB = """
import os, numpy as np, tarn
def night():
    tarn.open("{0}/sst").append(np.ones((1, 4)))
    tarn.open("{0}/nights").fetch_add(0, 1)
    tarn.save(tarn.open_dataarray("{0}/sst").mean("time"), "{0}/mean", mode="w")
    if {1}: os.kill(os.getpid(), 9)
tarn.step(night, name="{0}/2027-01-08")
"""


def twice(prefix: str, killed: bool) -> tuple[int, list[str]]:
    cluster.python(
        f"import tarn\ntarn.create('{prefix}/sst', (0, 4), dims=('time', 'x'), growing=True)\ntarn.create('{prefix}/nights', 1, 'int64')"
    )
    cluster.python(JOB.format(prefix, killed))
    code = cluster.python(JOB.format(prefix, False)).returncode
    return (
        code,
        cluster.python(
            f"import tarn\nprint(len(tarn.open('{prefix}/sst')), tarn.open('{prefix}/nights')[0])"
        ).stdout.split(),
    )


RIGHT = (0, ["1", "1"]), (1, ["0", "0"])
if (control := twice("control", False)) not in RIGHT:
    undecided(f"the control failed: {control}")
seen = twice("killed", True)
verdict(
    seen in RIGHT, f"the second run of one named step exited {seen[0]}; maps and count: {seen[1]}"
)
