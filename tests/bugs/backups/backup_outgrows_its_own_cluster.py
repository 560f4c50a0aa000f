"""Tags that differ in a few elements fit a restored cluster with disks like the original's."""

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
