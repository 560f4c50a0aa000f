"""One damaged index in a lost cluster's backup makes every prune of its successor fail, with advice that can't be followed."""

# Open bug: expected to fail.

import os

from rig import TARN, Cluster, must, verdict

cluster, CONTROL = Cluster(), "CONTROL" in os.environ
from pathlib import Path

new = Cluster()
for one in cluster, new, new:
    must(
        "/usr/bin/python3",
        "-c",
        "import tarn\nif not tarn.names('a'): tarn.create('a', (4,))[...] = 1",
        env=one.env,
    )
    must(TARN, "backup", "backups", env=one.env)
if not CONTROL:
    for file in Path("backups/data/000001").glob("*/*"):
        file.write_bytes(file.read_bytes()[:-1])
must(TARN, "backup", "backups", "--full", env=new.env)
done = new.tarn("backup", "backups", "--prune", 1)
verdict(done.returncode == 0, done.stdout + done.stderr)
