"""Addresses that are edited in cluster.toml last when the catalog's map changes."""

import time

from _lab import PYTHON, Lab, free_port, said, until
from rig import verdict

lab = Lab()
lab.must(PYTHON, "-c", "import tarn; tarn.create('results', (1000, 1000))[...] = 7")
for node in range(3):
    lab.stop_node(node)
file = lab.setup / "cluster.toml"
file.write_text(
    file.read_text().replace(
        f"port = {lab.port}", f"port = {free_port([lab.host(node) for node in range(3)])}"
    )
)
for node in range(3):
    lab.start_node(node)
until(lambda: lab.ended() or lab.serves(), 20)
if until(lab.ended, 2):
    verdict(True, f"the edited file was refused: {lab.last_words(lab.ended()[0])}")

read = lambda: said(lab.python("import tarn; print(tarn.open('results').sum())", limit=45))
before = read()
issued = lab.tarn("user", "key", "ann", "--to", "for-ann", limit=40)
time.sleep(2)
after = read()
verdict(
    before == after == "7000000.0",
    f"on the new port the sum was {before}; after `tarn user key`, which exited {issued.returncode}: {after}",
)
