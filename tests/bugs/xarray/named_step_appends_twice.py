"""A named Python step that appends and counts takes effect once, or is refused and writes nothing.
"""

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
