"""Promise: an array "outlives the program that made it" (docs/program/arrays.md), and promise 1 of docs/guarantees.md. No page for
users says that any name is special.
"""


import glob

from _nodes import client, prepare
from rig import TARN, Cluster, must, undecided, verdict

library = next(iter(glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")), None) or undecided(
    "libfaketime is not installed"
)
cluster = Cluster(3)
prepare(cluster, "save('control', 1)")
said = client(
    cluster,
    """
try: save('.pending/run-7', 1); print('saved')
except (tarn.Error, ValueError) as error: print(error)
""",
)
if said != "saved":
    verdict(True, f"the name is refused: {said}")
cluster.down()
must(
    TARN,
    "up",
    "--dir",
    cluster.dir,
    env={"LD_PRELOAD": library, "FAKETIME": "+2d", "FAKETIME_DONT_FAKE_MONOTONIC": "1"},
)
must("sleep", 7)
if (control := client(cluster, "print(check('control', 1))")) != "whole":
    undecided(f"the control is {control}")
found = client(cluster, "print(check('.pending/run-7', 1))")
verdict(found == "whole", f'".pending/run-7" was saved, and two days later it is: {found}')
