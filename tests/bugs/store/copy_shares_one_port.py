"""A copy that is started while one of the original's nodes is down takes none of the original's writes."""

import atexit
import re

from _nodes import client, free_ports, kill, prepare
from rig import SCRATCH, TARN, Cluster, must, run, undecided, verdict

original, file = Cluster(3), SCRATCH / "copy/cluster.toml"
must(TARN, "user", "key", "ann", "--to", "ann", env=original.env)
ann = {"TARN_CLUSTER": str(SCRATCH / "ann/cluster.toml")}
prepare(original, "tarn.create('a', (16,), 'int64', block=(1,))", env=ann)
original.down()
must("cp", "-a", original.dir, "copy")
original.up()
kill(original, 0)
atexit.register(run, TARN, "down", "--dir", SCRATCH / "copy")
unused = free_ports()
while (up := run(TARN, "up", "--dir", "copy")).returncode:  # Each port that it names is changed.
    if not (taken := re.search(r"has port (\d+)", up.stderr)):
        undecided(up.stderr)
    file.write_text(file.read_text().replace(f"port = {taken[1]}\n", f"port = {next(unused)}\n"))
saved = sum(
    client(original, f"tarn.open('a')[{k}] = 1; print('saved')", env=ann) == "saved"
    for k in range(16)
)
count = "print(tarn.open('a')[...].sum())"
here, there = client(original, count), client(original, count, env={"TARN_CLUSTER": str(file)})
verdict(
    saved == 16 and (here, there) == ("16", "0"),
    f"{saved} of Ann's 16 writes returned. The original has {here}, and the copy {there}",
)
