"""A copy of a local cluster whose hosts were changed to the machine's own address doesn't reach the original."""

import atexit

from _lab import isolate, said
from rig import SCRATCH, TARN, Cluster, must, run, verdict

isolate("n")
must("ip", "link", "set", "lo", "up")
must("ip", "address", "add", "10.9.9.9/32", "dev", "lo")
original = Cluster(3)
original.python("import tarn; tarn.create('a', (9,), 'int64')[...] = 1")
original.down()
file = original.dir / "cluster.toml"  # So that colleagues can reach it.
file.write_text(file.read_text().replace('host = "127.0.0.1"', 'host = "10.9.9.9"'))
must("cp", "-a", original.dir, "copy")
original.up()
atexit.register(run, TARN, "down", "--dir", SCRATCH / "copy")
up = run(TARN, "up", "--dir", "copy")
removal = run(TARN, "rm", "a", "--dir", "copy")
names = original.python("import tarn; print(tarn.names())").stdout.strip()
verdict(
    names == "['a']",
    f"on the copy, up exited {up.returncode} and rm {removal.returncode}. The original has the arrays {names}. {said(up, 90)}",
)
