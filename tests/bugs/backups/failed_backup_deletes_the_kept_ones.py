"""A backup that began before the backups' disk was mounted leaves those on the disk whole."""

import atexit
import shutil

from _mounts import mount, unmount
from _gate import GatedCluster, holding, start_until_held
from rig import SCRATCH, TARN, must, verdict

MAKE = "import numpy, tarn\ntarn.create('rain', (2000, 4096), block=(1, 4096))[...] = numpy.random.default_rng(1).random((2000, 4096))"
disk, point = SCRATCH / "disk", SCRATCH / "mnt"
folder = point / "tarn"
disk.mkdir()
point.mkdir()
atexit.register(unmount, point)
cluster = GatedCluster(3)
must("/usr/bin/python3", "-c", MAKE, env=cluster.env)
mount(disk, point)
for night in range(4):
    must(TARN, "backup", folder, env=cluster.env)
    must(TARN, "backup", folder, "--prune", 3, env=cluster.env)

# The control: the disk is mounted only after the misplaced backup has ended.
unmount(point)
cluster.tarn("backup", folder)
shutil.rmtree(folder, ignore_errors=True)
mount(disk, point)
must(TARN, "backup", folder, "--verify", env=cluster.env)

unmount(point)
with holding("create */data/000001/[0-9]*/*"):
    backup = start_until_held(cluster, "backup", folder)
    mount(disk, point)
said = "".join(backup.communicate())
print(said)
verified = cluster.tarn("backup", folder, "--verify")
restored = cluster.tarn("restore", folder, "rain", "--backup", 4, "--as", "back")
verdict(
    backup.returncode != 0 and verified.returncode == 0 and restored.returncode == 0,
    f"it said '...{said[-34:].strip()}'. {verified.stdout} The restore exited with {restored.returncode}",
)
