"""A job's half-made result shows in `tarn user list`. It holds its room while the job lives, and gives way to the rerun of a killed one."""

import re
import signal

from _lab import said, until
from rig import SCRATCH, TARN, Cluster, must, undecided, verdict

JOB = """
import sys, time, tarn
seconds = int(sys.argv[1])
def night():
    tas = tarn.open_dataarray("tas", chunks=-1)
    slow = tas.data.map_blocks(lambda block: (time.sleep(seconds), block + 1)[1], meta=tas.data._meta)
    tarn.save(tas.copy(data=slow), "smooth", mode="w")
tarn.step(night, name="night/2027-01-08")
"""
cluster = Cluster()
ann = {"TARN_CLUSTER": str(SCRATCH / "ann/cluster.toml")}
must(TARN, "user", "key", "ann", "--to", SCRATCH / "ann", env=cluster.env)
must(TARN, "user", "quota", "ann", "10M", env=cluster.env)
CREATE = "import tarn; tarn.create({!r}, (4 << 17,), dims=('x',))"
must("/usr/bin/python3", "-c", CREATE.format("tas"), env=cluster.env | ann)


def unfinished():
    return bool(re.search(r"10\.0 MiB +4\.0 MiB", cluster.tarn("user", "list").stdout))


first = cluster.start("/usr/bin/python3", "-c", JOB, 300, env=ann)
is_shown = until(unfinished, 60)
if first.poll() is not None:
    undecided(f"the job ended before it was killed: {first.stderr.read()[-300:]}")
beside = cluster.python(CREATE.format("other"), env=ann)
is_kept = "quota" in beside.stderr and unfinished()
first.send_signal(signal.SIGTERM)
first.wait()
again = cluster.run("/usr/bin/python3", "-c", JOB, 0, env=ann)
verdict(
    is_shown and is_kept and again.returncode == 0 and not unfinished(),
    f"it was shown: {is_shown}, and kept for its job: {is_kept}. The rerun: {said(again)}",
)
