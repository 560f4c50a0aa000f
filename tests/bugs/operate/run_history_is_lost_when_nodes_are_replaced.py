"""`tarn history` still lists a run after all the catalog's nodes have been replaced, one by one."""

from rig import TARN, Cluster, must, undecided, verdict

cluster = Cluster()
source = "import tarn; tarn.create('a', (1 << 20,)).sum()"
must("/usr/bin/python3", "-c", source, env=cluster.env | {"TARN_POLICY": "workers"})
before = must(TARN, "history", env=cluster.env)
if len(before.splitlines()) < 2:
    undecided(f"no run was recorded: {before}")
run = before.splitlines()[1].split()[0]
for node in range(3):
    must(TARN, "add", "--replace", node, env=cluster.env)
after = cluster.tarn("history")
verdict(run in after.stdout, f"run {run} was listed. Now: {after.stdout} {after.stderr}")
