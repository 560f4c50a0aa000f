"""A backup does not wait for a node that is set aside for its slow link."""

import time

from _network import Machines
from rig import SCRATCH, undecided, verdict

cluster = Machines(4)


def save(name: str, mib: int) -> None:
    done = cluster.python(
        f"import tarn, numpy as np; n = {mib} << 17\n"
        f"tarn.create('{name}', (n,), 'int64')[...] = np.random.default_rng(1).integers(1 << 62, size=n)"
    )
    if done.returncode:
        undecided(done.stderr[-300:])


def timed(*words: object) -> float:
    began = time.monotonic()
    if (done := cluster.tarn(*words, limit=15)).returncode not in (0, 124):
        undecided(done.stderr[-300:])
    return round(time.monotonic() - began, 1)


cluster.throttle(1, 10)
save("first", 8)
cluster.wait_until(lambda status: status["nodes"][1].get("slow", {}).get("set_aside"))
save("a", 128)
took = timed("backup", SCRATCH / "backups")
verdict(took < 14, f"the backup took {took} s")
