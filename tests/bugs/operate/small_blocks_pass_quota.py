"""Through the library alone, a user takes a thousand times her quota of every node's disk, and the nodes' memory with it.

Promise: an array counts its full size, "the disks hold three compressed copies", and only "a client that bypasses the library can store
more than its arrays' sizes" (docs/operate/users.md).
What happens: Ann keeps a series of floats in a growing array, whose blocks are one index deep by default. Each block takes a page of
4 KiB on each replica, and about 1 KB of each node's memory, but counts as 4 bytes. Within a quota of 100 KiB she takes 78 MiB a node.
With 245,000 such blocks, which is under 1 MiB, each node had 1 GB on disk and had passed its --memory of 256M by itself.
Expected: she is refused, or the disks hold about what was counted. The control is the same series in default blocks.
How often: always.
Cause: src/store/catalog/limits.cpp, bytes_of, ignores the number of blocks.
"""

# Open bug: expected to fail.

from _lab import PYTHON, Lab, said
from rig import TARN, undecided, verdict

QUOTA = 100 << 10
lab = Lab()
ann = lab.user("ann")
lab.must(TARN, "user", "quota", "ann", QUOTA)
held = lambda: max(node["bytes_held"] for node in lab.status()["nodes"])
START = "import numpy, tarn; series = numpy.random.rand(20000).astype('f4'); "

ann.must(
    PYTHON,
    "-c",
    START + "tarn.create('control', (20000,), 'f4')[...] = series; tarn.remove('control')",
)
if held() > 10 * QUOTA:
    undecided(f"the control takes {held()} bytes")
done = ann.python(START + "tarn.create('series', (0,), 'f4', growing=True).append(series)")
verdict(
    held() < 20 * QUOTA,
    f"with a quota of 100 KiB, Ann's append ended with '{said(done)}', and a node holds {held() >> 10} KiB",
)
