"""Saves don't wait for a node that is set aside for its slow link, also while replicas move."""

# Open bug: expected to fail.

import re
import time

from _network import Machines
from rig import undecided, verdict

WRITER = """
import select, time, numpy as np, tarn
draw = lambda mib: np.random.default_rng().integers(1 << 62, size=mib << 17)
tarn.create("old", (256 << 17,), "int64")[...] = draw(256)  # So that moves take a moment.
a = tarn.create("a", (32 << 17,), "int64", block=(16384,))
print("ready", flush=True)
while not select.select([0], [], [], 0.1)[0]:
    values, began = draw(32), time.monotonic()
    a[...] = values
    print(began, time.monotonic() - began, flush=True)
"""


class Repairing(Machines):
    def start_node(self, k: int) -> None:
        if k == 0:
            file, line = self.dir / "cluster.toml", "repair_after_s = 8"
            file.write_text(re.sub(r"repair_after_s = \d+", line, file.read_text()))
        super().start_node(k)


cluster = Repairing(4)
writer = cluster.start("/usr/bin/python3", "-c", WRITER)
if writer.stdout.readline() != "ready\n":
    undecided(writer.stderr.read()[-300:])
cluster.throttle(1, 10)
cluster.wait_until(lambda status: status["nodes"][1].get("slow", {}).get("set_aside"))
aside = time.monotonic()
time.sleep(20)
cluster.throttle(1, 0)
calls = [tuple(map(float, line.split())) for line in writer.communicate("\n")[0].splitlines()]
waits = [round(took, 1) for began, took in calls if began > aside]
verdict(
    max(waits) < 4,
    f"{len(waits)} saves beside a node that was set aside; the first took {waits[:3]} s, and the longest {sorted(waits)[-3:]}",
)
