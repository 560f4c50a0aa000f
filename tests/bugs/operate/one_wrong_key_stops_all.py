"""One node with a wrong key counts as down."""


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
