"""The name of a user's program is hidden from other users, and from a reader of metrics with no key."""

# Open bug: expected to fail.

import urllib.error
import urllib.request

from _lab import PYTHON, Lab, free_port
from rig import SCRATCH, undecided, verdict

port = free_port(["0.0.0.0"])
lab = Lab(3, "--metrics", f"HOST:{port}")
ann, bob = lab.user("ann"), lab.user("bob")
ann.env["TARN_POLICY"] = "workers"
(program := SCRATCH / "merger").symlink_to(PYTHON)
source = "import tarn; tarn.create('plans', 1 << 20).sum(); print(flush=True); input()"
if (line := ann.start(program, "-c", source).stdout.readline()) != "\n":
    undecided(line)
direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
try:
    metrics = "".join(
        direct.open(f"http://{lab.host(node)}:{port}/metrics").read().decode() for node in range(3)
    )
except urllib.error.HTTPError:
    metrics = ""
shown = {
    "metrics name Ann": 'user="ann"' in metrics,
    "metrics name her program": "merger" in metrics,
    "Bob sees her program": "merger" in bob.tarn("status", "--json").stdout,
}
verdict(not any(shown.values()), str(shown))
