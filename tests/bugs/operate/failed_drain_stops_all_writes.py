"""A drain that can't fit leaves the other nodes their room for writes, and the deleted arrays."""

import time

from _lab import Lab, said
from rig import undecided, verdict

SAVE = """
import numpy as np, tarn
def save(name, mib): tarn.create(name, (mib << 17,), 'int64')[...] = np.random.randint(1, 1 << 62, mib << 17)
"""
lab = Lab(4, "--disk", "100M")
ann, bob = lab.user("ann"), lab.user("bob")
ann.must("/usr/bin/python3", "-c", SAVE + "save('a', 54); save('b', 54)")
bob.must("/usr/bin/python3", "-c", SAVE + "save('thesis', 1); tarn.remove('thesis')")


def harm(name: str) -> list[str]:
    time.sleep(12)
    write = bob.python(SAVE + f"save('{name}', 1)")
    lost = [] if "thesis" in bob.tarn("ls", "--deleted").stdout else ["Bob's deleted array is gone"]
    return lost + ([f"a write of 1 MiB got: {said(write, 90)}"] if write.returncode else [])


if control := harm("before"):
    undecided(f"before the drain: {control}")
if "there is no room" not in (text := said(lab.tarn("drain", 0))):
    undecided(f"the drain said: {text}")
found = harm("after")
verdict(not found, f"after the drain failed: {found}")
