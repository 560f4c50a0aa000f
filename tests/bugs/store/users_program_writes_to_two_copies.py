"""A user's program that is pointed at a copy of a cluster must not write to the original, also through a node that its file doesn't list."""

import atexit
import re
import socket
import time
from pathlib import Path

from _nodes import settle
from rig import SCRATCH, TARN, Cluster, must, run, verdict


def free_port() -> int:
    with socket.socket() as probe:
        probe.bind(("127.0.0.1", 0))
        return int(probe.getsockname()[1])


def python(folder: Path, source: str) -> str:
    done = original.python(
        "import tarn\n" + source, env={"TARN_CLUSTER": str(folder / "cluster.toml")}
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
for file in (copy / "cluster.toml", SCRATCH / "ann/cluster.toml"):  # As commands.md says.
    file.write_text(
        re.sub(
            r"port = (\d+)",
            lambda old: f"port = {ports.setdefault(old[1], free_port())}",
            file.read_text(),
        )
    )
original.up()
atexit.register(run, TARN, "down", "--dir", copy)
must(TARN, "up", "--dir", copy)
said = python(
    SCRATCH / "ann", "a = tarn.open('a')\nfor i in range(64): a[i, 0] = 2\nprint('saved')"
)
count = "print((tarn.open('a')[:, 0] == 2).sum())"
there, here = python(original.dir, count), python(copy, count)
verdict(
    there == "0" and (here == "64" or "another copy" in said),
    f"{said}: the copy has {here} of 64 writes, and the original {there}",
)
