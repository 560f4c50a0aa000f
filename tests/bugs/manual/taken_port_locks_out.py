"""If another process has taken one of the ports that ./tarn-data once picked, no program can reach its arrays.

Promise: README.md, the nodes in ./tarn-data "keep its arrays between runs". docs/program/errors.md: a message names "the cause
and what to do".
What happens: the nodes stop 2 s after each run, so nothing holds their three ports, which the user never chose. Once any other
server listens on one, every run fails. The tarn::Error says "Run from a folder that you can write, or set TARN_CLUSTER". Only stderr
names the port, and neither it nor the manual says how to change it. (Editing cluster.toml does work.)
Expected: the program reads its array, or its error says how to give the cluster another port.
How often: every time.
Cause: src/cli/up.cpp picks ports only in create(). src/caller/library/runtime.cpp, start_own_cluster, has one message for all
failures of `tarn up`.
"""

# Open bug: expected to fail.

import re
import socket

from _embedded import counter, folder, says, until_stopped
from rig import undecided, verdict

exe, work = counter(), folder("work")
if says(work, exe, "put") != "1":
    undecided("the first run failed")
until_stopped()
port = int(re.findall(r"port = (\d+)", (work / "tarn-data/cluster.toml").read_text())[1])
with socket.create_server(("127.0.0.1", port)):
    said = says(work, exe, "show")
verdict(
    said == "1" or (str(port) in said and "cluster.toml" in said),
    f"with port {port} taken, the program printed: {said}",
)
