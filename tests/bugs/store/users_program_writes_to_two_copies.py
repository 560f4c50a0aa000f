"""A user's program that is pointed at a copy of a cluster must not write to the original, also through a node that its file doesn't list."""

import atexit
import re
import time
from pathlib import Path

from _nodes import free_ports, settle
from rig import SCRATCH, TARN, Cluster, must, run, verdict


def python(folder: Path, source: str, **options) -> str:
    done = original.python(
        "import tarn\n" + source, env={"TARN_CLUSTER": str(folder / "cluster.toml")}, **options
    )
    return (done.stdout + done.stderr).strip()[-400:]


original, copy = Cluster(3), SCRATCH / "copy"
for words in ("user", "key", "ann", "--to", "ann"), ("add",):
    must(TARN, *words, env=original.env)
time.sleep(6)
settle(original)
python(SCRATCH / "ann", "tarn.create('a', (64, 64), 'int64', block=(1, 64))[...] = 1")
original.down()
must("cp", "-a", original.dir, copy)
ports: dict[str, int] = {}
unused = free_ports()
for file in (copy / "cluster.toml", SCRATCH / "ann/cluster.toml"):  # As commands.md says.
    file.write_text(
        re.sub(
            r"port = (\d+)",
            lambda old: f"port = {ports.setdefault(old[1], next(unused))}",
            file.read_text(),
        )
    )
original.up()
atexit.register(run, TARN, "down", "--dir", copy)
must(TARN, "up", "--dir", copy)
if python(SCRATCH / "ann", "tarn.open('a')[0, 0] = 2; print('saved')") == "saved":
    verdict(False, "the copy took a key of the original")
must(TARN, "user", "key", "ann", "--to", "new", "--dir", copy)
must("cp", "new/client.key", "ann")
write = "a = tarn.open('a')\nfor i in range(64): a[i, 0] = 2\nprint('saved')"
python(SCRATCH / "ann", write, limit=5)  # It meets the original's node 3, which refuses the key.
said = python(SCRATCH / "new", write)
count = "print((tarn.open('a')[:, 0] == 2).sum())"
there, here = python(original.dir, count), python(copy, count)
verdict(
    there == "0" and here == "64",
    f"{said}: the copy has {here} of 64 writes, and the original {there}",
)
