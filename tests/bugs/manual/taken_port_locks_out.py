"""A program reaches ./tarn-data although another process has taken one of its ports."""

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
