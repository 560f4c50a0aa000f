"""`tarn up` on a copy of a cluster's folder says that it started, while the original's nodes answer, so programs change the original.

Promise: docs/operate/commands.md: `tarn up` "returns once every group serves and the nodes that it started have caught up", and a
command that fails "exits with a code other than 0". Promise 1 of docs/guarantees.md.
What happens: a stopped cluster is copied with `cp -a`, as a backup or to try something out, and the original is started again.
`tarn up --dir copy` prints "Started 3 of 3 nodes" and exits with 0, though those nodes can't bind their ports and exit a second
later. A program that is given the copy's cluster.toml removes "keep" from the original, and saves "new" there. The copy never gets it.
Expected: `tarn up` fails, or the copy is a cluster of its own. The original keeps its array.
How often: every time.
Cause: Startup::run and check_serving (cli/startup.cpp) take any answer on the port for one from the node that they started. The
copy has the same ID, keys and ports, and nothing compares NodeStatus::pid or the folder.
"""

# Open bug: expected to fail.

import atexit

from _nodes import client, prepare
from rig import SCRATCH, TARN, Cluster, must, run, verdict

original = Cluster(3)
prepare(original, "save('keep', 1)")
original.down()
copy = SCRATCH / "copy"
must("cp", "-a", original.dir, copy)
original.up()

atexit.register(run, TARN, "down", "--dir", copy)
up = run(TARN, "up", "--dir", copy)
if up.returncode:
    verdict(True, f"tarn up refused the copy: {up.stderr}")
did = client(
    original,
    "tarn.remove('keep'); save('new', 1); print('saved')",
    env={"TARN_CLUSTER": str(copy / "cluster.toml")},
)
kept = client(original, "print(check('keep', 1))")
verdict(
    kept == "whole",
    f'tarn up on the copy said "{up.stdout.splitlines()[0]}"; a program on the copy {did}; in the original, "keep" is: {kept}',
)
