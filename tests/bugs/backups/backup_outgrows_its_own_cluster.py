"""The backup of a cluster whose disks are a third full doesn't fit a new cluster with the same disks.

Promise: docs/operate/backups.md, a backup protects "against the loss of the whole cluster". Nothing says that a restore
needs more disk than the original had.
What happens: each day a few elements of every block are changed, and the array is tagged. Each node holds 20 of its
64 MiB. The backup holds 160 MiB, and its restore into an identical cluster fails with "store is full".
Expected: it is restored.
How often: always (3 of 3).
Cause (read): tags that differ by a patch share one blob, but folded(), in backup/saving.cpp, makes a whole block of each.
"""

# Open bug: expected to fail.

from rig import TARN, Cluster, must, undecided, verdict

FLAGS = "--memory", "256M", "--disk", "64M"
MAKE = """
import numpy, tarn
a = tarn.create('a', (40, 65536), 'int64', block=(1, 65536))
a[...] = numpy.random.default_rng(1).integers(-2**63, 2**63 - 1, a.shape)
for day in range(8):
    %s
    tarn.create_tag('a', f'day{day}')
"""
for folder, change in ("control", "pass"), ("backups", "a[:, day] = day"):
    old, new = Cluster(3, *FLAGS), Cluster(3, *FLAGS)
    must("/usr/bin/python3", "-c", MAKE % change, env=old.env)
    must(TARN, "backup", folder, env=old.env)
    restored = new.tarn("restore", folder)
    if folder == "control" and restored.returncode:
        undecided(f"the control failed: {restored.stderr}")
verdict(restored.returncode == 0, restored.stdout + restored.stderr)
