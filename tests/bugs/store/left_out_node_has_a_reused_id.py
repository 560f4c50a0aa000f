"""A node that a restore left out comes back if it starts after its ID has been given to another.

Cause: the others vouch for any node with a member's ID.
"""

# Open bug: expected to fail.

import shutil

from _nodes import prepare, settle, until
from _restores import restored, values
from rig import SCRATCH, TARN, must, verdict

c = restored()
for n in (3, 4):
    shutil.move(c.dir / f"node-{n}", SCRATCH / f"old-{n}")


def start_old():
    return [
        c.start(
            TARN,
            "node",
            "--cluster",
            c.dir / "later.toml",
            "--id",
            n,
            "--dir",
            SCRATCH / f"old-{n}",
            "--one-user",
            "--log",
            SCRATCH / f"old-{n}.log",
        )
        for n in (3, 4)
    ]


def marks():
    return len(list(SCRATCH.glob("old-*/store/left-out")))


c.up()
old = start_old()
print("marked", until(lambda: marks() == 2, 20), values(c))
for p in old:
    p.terminate()
    p.wait()
for node in (0, 1):
    must(TARN, "add", "--replace", node, env=c.env)
settle(c)
prepare(c, "tarn.open('a')[...] = 3")
old = start_old()
verdict(not until(lambda: marks() < 2, 20), f"{marks()} of 2 are still left out")
