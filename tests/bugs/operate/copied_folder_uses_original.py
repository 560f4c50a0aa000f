"""`tarn up` on a copy of a cluster's folder reports success while the original runs, and the copy's users change the original.

Promise: "`up` returns once every group serves and the nodes that it started have caught up", and a command that fails exits with a
code other than 0 (docs/operate/commands.md).
What happens: a stopped cluster's folder is copied, to try something out or to test a backup, and the original is started again.
`tarn up --dir copy` prints "Started 3 of 3 nodes. To use them: export TARN_CLUSTER=copy/cluster.toml" and exits with 0. Its nodes
can't bind their ports and exit a second later: those that answered were the original's. `tarn rm --dir copy` then removes the
original's array.
Expected: `tarn up` fails, or starts a cluster that is really the copy. The original keeps its array.
How often: always.
Cause: src/cli/startup.cpp, Startup::check_serving and check_answering, accept an answer from any process on the port, though
NodeStatus::pid would show that it isn't the one that holds this folder's pid file.
"""

# Open bug: expected to fail.

import atexit

from rig import SCRATCH, TARN, Cluster, must, run, undecided, verdict

cluster = Cluster()
if cluster.python("import tarn; tarn.create('results', (1000,))[...] = 7").returncode:
    undecided("could not write the array")
cluster.down()
copy = SCRATCH / "copy"
must("cp", "-a", cluster.dir, copy)
atexit.register(run, TARN, "down", "--dir", copy)
cluster.up()

started = run(TARN, "up", "--dir", copy)
if started.returncode:
    verdict(True, f"`tarn up` on the copy refused: {started.stderr}")
run(TARN, "rm", "--dir", copy, "results")
kept = "results" in must(TARN, "ls", "--dir", cluster.dir)
verdict(
    kept,
    f"`tarn up --dir copy` said '{started.stdout.splitlines()[0]}', and after `tarn rm --dir copy results` the original {'has' if kept else 'has LOST'} its array",
)
