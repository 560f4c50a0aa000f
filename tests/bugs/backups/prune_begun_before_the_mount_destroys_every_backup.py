"""A prune that began before the backups' disk was mounted leaves those on the disk whole."""

import atexit
import time

from _mounts import mount, unmount
from rig import SCRATCH, TARN, Cluster, must, undecided, verdict

MAKE = "import numpy, tarn\ntarn.create('rain', (2000, 4096), block=(1, 4096))[...] = numpy.random.default_rng(1).random((2000, 4096))"
disk, point = SCRATCH / "disk", SCRATCH / "mnt"
folder = point / "tarn"
disk.mkdir()
point.mkdir()
atexit.register(unmount, point)
cluster = Cluster(3)
must("/usr/bin/python3", "-c", MAKE, env=cluster.env)
mount(disk, point)
for night in range(4):
    must(TARN, "backup", folder, env=cluster.env)
    must(TARN, "backup", folder, "--prune", 3, env=cluster.env)

unmount(point)
backup = cluster.start(TARN, "backup", folder)
while backup.poll() is None and not (folder / "data/000001").exists():
    pass
backup.kill()
if backup.wait() == 0:
    undecided("the misplaced backup ended before it could be killed")
time.sleep(3)

mount(disk, point)
must(TARN, "backup", folder, "--prune", 3, env=cluster.env)
must(TARN, "backup", folder, "--verify", env=cluster.env)

unmount(point)
prune = cluster.start(TARN, "backup", folder, "--prune", 3)
time.sleep(2)
mount(disk, point)
said = "".join(prune.communicate())
verified = cluster.tarn("backup", folder, "--verify")
restored = cluster.tarn("restore", folder, "rain", "--as", "back")
verdict(
    verified.stdout.count("is whole") == 3 and restored.returncode == 0,
    f"the prune exited with {prune.returncode}: {said[:100]} {verified.stdout} The restore exited with {restored.returncode}",
)
