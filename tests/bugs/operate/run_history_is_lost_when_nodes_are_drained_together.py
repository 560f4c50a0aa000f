"""`tarn history` still lists a run after all the catalog's nodes have been drained in one command."""

from rig import TARN, Cluster, must, verdict

cluster = Cluster()
source = "import tarn; tarn.create('a', (1 << 20,)).sum()"
must("/usr/bin/python3", "-c", source, env=cluster.env | {"TARN_POLICY": "workers"})
run = must(TARN, "history", env=cluster.env).splitlines()[1].split()[0]
for _ in range(3):
    must(TARN, "add", env=cluster.env)
must(TARN, "drain", 0, 1, 2, env=cluster.env)
after = cluster.tarn("history")
verdict(run in after.stdout, f"run {run} was listed. Now: {after.stdout} {after.stderr}")
