"""The steps of "If a lost disk comes back", in docs/operate/failures.md, give that disk's writes and cost the live cluster nothing."""

import atexit
import re
import shutil

from _nodes import accept_arrays, client, free_ports, kill, lose_disk, prepare, settle, start
from _nodes import until, vouch
from rig import SCRATCH, TARN, Cluster, must, run, undecided, verdict

cluster = Cluster(3)
prepare(cluster, "save('a', 3, 1); save('removed', 1, 4)")
settle(cluster)
kill(cluster, 2)
prepare(cluster, "tarn.open('a')[...] = values(3, 2); save('only', 2, 5)")
kill(cluster, 0, 1)
shutil.move(cluster.dir / "node-0", "unmounted")
shutil.rmtree(cluster.dir / "node-1")
cluster.tarn("up", "--dir", cluster.dir, "--only", 0, 1, 2)
must(TARN, "recover", "--yes", "--accept-loss", env=cluster.env)
accept_arrays(cluster)
prepare(cluster, "tarn.open('a')[...] = values(3, 3); save('later', 1, 6); tarn.remove('removed')")
settle(cluster)
lose_disk(cluster, 0)
shutil.move("unmounted", cluster.dir / "node-0")
start(cluster, 0)
if not until(lambda: "left only on node 0" in cluster.tarn("status").stdout, 60):
    undecided("the returned disk was not named")

cluster.down()
copy = SCRATCH / "copy"
must("cp", "-a", cluster.dir, copy)
shutil.rmtree(cluster.dir / "node-0")
start(cluster, 0, 1, 2)
vouch(cluster)

for node in 1, 2:
    shutil.rmtree(copy / f"node-{node}")
file, ports = copy / "cluster.toml", free_ports()
file.write_text(re.sub(r"port = \d+", lambda _: f"port = {next(ports)}", file.read_text()))
must(TARN, "restore", "--adopt", "--dir", copy)
atexit.register(run, TARN, "down", "--dir", copy)
must(TARN, "up", "--dir", copy, "--only", 0, 1, 2)
must(TARN, "recover", "--yes", "--accept-loss", "--dir", copy)
there = cluster.env | {"TARN_CLUSTER": str(file)}
must(TARN, "accept", "--all", env=there)
must(TARN, "backup", SCRATCH / "backups", env=there)
for name in "a", "only":
    must(TARN, "restore", SCRATCH / "backups", name, "--as", f"old/{name}", env=cluster.env)

CHECK = "check('a', 3, 3), check('later', 1, 6), check('old/a', 3, 2), check('old/only', 2, 5)"
found = client(cluster, f"print({CHECK})")
verdict(found == "whole whole whole whole", f"two later arrays, and two of that disk: {found}")
