"""While nothing is wrong, a cluster that is in use finds no node slow."""

from _network import Machines, told  # isort: skip

from pathlib import Path

import rig

cluster = Machines(5, own_sessions=False)
waits, errors = cluster.measure("element loop lookups", lambda: None, lambda: None, 6, SIZE="65536")
cluster.wait_until(lambda status: all("link_bytes_per_s" in one for one in status["nodes"]))
logs = "".join(Path(f"node-{k}.log").read_text() for k in cluster.nodes)
verdicts = [line for line in logs.splitlines() if "is slow" in line]
rig.verdict(not errors and not verdicts, f"verdicts: {verdicts}; {told(waits, errors)}")
