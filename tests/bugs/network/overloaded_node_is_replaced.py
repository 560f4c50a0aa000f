"""A node whose machine is overloaded by other programs is never replaced for that."""

from _network import Machines  # isort: skip

import atexit
import contextlib
import os
import re
import subprocess
import time
from pathlib import Path

import rig

REPAIR_AFTER = 8


class Impatient(Machines):
    def start_node(self, k: int) -> None:
        file = self.dir / "cluster.toml"
        rest = re.sub(r"(?m)^repair_after_s.*\n", "", file.read_text())
        if k == 0:
            file.write_text(f"repair_after_s = {REPAIR_AFTER}\n{rest}")
        super().start_node(k)


cluster = Impatient(4, own_sessions=False)
held = cluster.status()["nodes"][3]["replicas"]
core = max(os.sched_getaffinity(0))
for thread in Path(f"/proc/{cluster.pid(3)}/task").iterdir():
    with contextlib.suppress(ProcessLookupError):
        os.sched_setaffinity(int(thread.name), {core})
for _ in range(6):
    busy = subprocess.Popen(["taskset", "-c", str(core), "timeout", "60", "sha1sum", "/dev/zero"])
    atexit.register(busy.terminate)

seen = set()
end = time.monotonic() + 2 * REPAIR_AFTER
while time.monotonic() < end:
    for node in cluster.status()["nodes"][3:]:
        seen.add(node.get("slow", {}).get("resource"))
        if node.get("replicas", held) < held:
            rig.verdict(False, f"it is being replaced, as slow in {seen - {None}}")
    time.sleep(0.5)
rig.verdict(True, f"it keeps its {held} replicas, and was slow in {seen - {None} or 'nothing'}")
