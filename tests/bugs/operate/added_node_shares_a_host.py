"""A node that is added on a member's host is of that member's machine, also after the host's address has changed."""

from _lab import Lab, said, until
from rig import undecided, verdict

lab = Lab(3)
lab.stop_all()
file, host = lab.setup / "cluster.toml", lab.host(4)
file.write_text(file.read_text().replace(f'host = "{lab.host(1)}"', f'host = "{host}"'))
for node in range(3):
    lab.start_node(node)
if not until(lab.serves, 30):
    undecided(lab.last_words(1))
added = lab.tarn("add", "--host", host, "--port", lab.port + 1)
machines = [node["machine"] for node in lab.status()["nodes"]]
verdict(machines[3:] == machines[1:2], f"{said(added)}; the machines are {machines}")
