"""A cut link between a program's machine and one node holds the program's calls for seconds at most."""

from _machines import CALLER, Machines, told  # isort: skip

import rig

cluster = Machines(4)
link = [(CALLER, 2)]


def mend() -> None:
    if not cluster.status(0)["serving"]:
        rig.undecided("a group had no majority")
    cluster.cut(link, lost=False)


waits, errors = cluster.measure(lambda: cluster.cut(link), mend, 36)
rig.verdict(not errors and max(waits.values()) < 10, told(waits, errors))
