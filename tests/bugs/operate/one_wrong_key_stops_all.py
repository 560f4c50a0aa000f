"""One node that is started with another cluster's files makes programs and commands fail, though all groups serve.

Promise: "while every block has a caught-up majority, a connected program gets no error from a fault but Conflict", and nodes can be
replaced and restarted "with no error to any program" (docs/guarantees.md).
What happens: a rebuilt host is given the wrong node.key. Its peers treat it as down, and `tarn status` says that all groups serve. But
a client that tries it first, as the preferred leader, takes its refusal for final and asks no other replica. A running program's `open`
and element operations fail, and so do `tarn ls`, `tarn user` and `tarn drain`.
Expected: it counts as a node that is down, which is the control.
How often: always.
Cause: src/store/blocks/router.cpp, Router::on_reply, passes on any kDenied, and net/handshake.cpp gives that code also when the node
fails to prove the key or belongs to another cluster.
"""

# Open bug: expected to fail.

import shutil
import time

from _lab import PYTHON, Lab
from rig import TARN, must, undecided, verdict

JOB = """
import numpy, sys, tarn
a = tarn.create('a', (600000,))
for line in sys.stdin:
    try:
        for k in range(0, 600000, 50000):
            a.fetch_add(k, 0)
        a[...] = numpy.ones(600000)
        print(tarn.open('a').sum(), flush=True)
    except tarn.Error as error:
        print(error, flush=True)
"""


def trial(comes_back: bool) -> tuple[str, int]:
    lab = Lab()
    running = lab.user("ann").start(PYTHON, "-c", JOB)

    def cycle() -> str:
        print(file=running.stdin, flush=True)
        return running.stdout.readline().strip()

    cycle()
    lab.stop_node(0)
    if comes_back:
        must(
            TARN,
            "init",
            "--dir",
            "other",
            "--threads",
            1,
            "--memory",
            "256M",
            *map(lab.host, range(3)),
        )
        shutil.copyfile("other/node.key", lab.setup / "node.key")
        lab.start_node(0)
    time.sleep(3)
    if not lab.status()["serving"]:
        undecided("the other two nodes don't serve")
    return cycle(), lab.tarn("ls").returncode


if (control := trial(False)) != ("600000.0", 0):
    undecided(f"the control failed: {control}")
outcome, code = trial(True)
verdict(
    (outcome, code) == control,
    f"with one node of three on a wrong key, `tarn ls` exits {code} and a running program gets: {outcome}",
)
