"""Nodes that were started on empty folders by mistake leave the real data whole, when the mistake is put right host by host."""

import os
import time

from _lab import PYTHON, Lab, said, until
from rig import undecided, verdict


def restart(lab: Lab, *nodes: int) -> None:
    for node in nodes:
        lab.stop_node(node)
    for node in nodes:
        lab.start_node(node)
    until(lab.serves, 6)
    time.sleep(1)


def trial(*turns: tuple[int, ...]) -> str:
    lab = Lab()
    lab.must(PYTHON, "-c", "import tarn; tarn.create('results', (1000, 1000))[...] = 7")
    proper, lab.data = lab.data, lab.dir / "elsewhere"
    lab.data.mkdir()
    os.chown(lab.data, proper.stat().st_uid, proper.stat().st_gid)
    restart(lab, 0, 1, 2)
    restart(lab, 0, 1, 2)
    lab.data = proper
    for nodes in (*turns, (0, 1, 2)):
        restart(lab, *nodes)
    found = said(lab.python("import tarn; print(tarn.open('results')[...].sum())", limit=40))
    lab.stop_all()
    return found


if (control := trial()) != "7000000.0":
    undecided(f"the control gave: {control}")
found = trial((0,), (1,), (2,))
verdict(
    found == "7000000.0",
    f"with every node back on its own untouched folder, reading the array gave: {found}",
)
