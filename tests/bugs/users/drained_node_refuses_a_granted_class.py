"""A user's reserved job is refused at its start, now and then, while a drained node is still running."""

import time

from _lab import Lab, said
from rig import TARN, undecided, verdict

lab = Lab(4)
ann = lab.user("ann")
ann.must(TARN, "status")
lab.must(TARN, "drain", 0)
time.sleep(7)
lab.must(TARN, "user", "class", "ann", "reserved")
ann.env["TARN_CLASS"] = "reserved"


def failures() -> list[str]:
    tries = [ann.tarn("ls") for _ in range(200)]
    return [said(one, 140) for one in tries if one.returncode]


found = failures()
lab.stop_node(0)
if control := failures():
    undecided(f"with the node stopped: {control[0]}")
verdict(not found, f"{len(found)} of 200 starts failed: {found[:1]}")
