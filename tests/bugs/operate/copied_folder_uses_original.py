"""Commands on a copy of a cluster's folder never change the original."""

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
