"""A cluster whose addresses were edited in cluster.toml starts and works, until an unrelated command makes it unreachable.

Promise: nodes refuse to start on a file whose nodes were edited (docs/operate/commands.md, docs/internals/node.md); while every group has a
majority, programs get no error (docs/guarantees.md).
What happens: the port is needed for something else, so the operator stops the nodes, changes it in cluster.toml and starts them. All is well.
Some time later she issues a key. That raises the map's version, and nodes and clients now take the catalog's map, which has the old port.
Every program fails from then on, and restarting doesn't help. Nothing says that the file and the catalog differ.
Expected: the nodes refuse the edited file and say why, or the new addresses last. The control is the time before the key.
How often: always.
Cause: node::claim_folder's checksum leaves addresses out; the first map keeps version 1 whatever they are, so the catalog's is ignored
until its first change, and then Node::follow obeys it.
"""

# Open bug: expected to fail.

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
