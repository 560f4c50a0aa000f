"""A prune that began before the backups' disk was mounted leaves those on the disk whole."""

import atexit

from _mounts import mount, unmount
from _gate import GatedCluster, holding, interrupt_first_backup, start_until_held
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

unmount(point)
interrupt_first_backup(cluster, folder)

mount(disk, point)
must(TARN, "backup", folder, "--prune", 3, env=cluster.env)
must(TARN, "backup", folder, "--verify", env=cluster.env)

unmount(point)
with holding("open */data/000001/pulse"):
    prune = start_until_held(cluster, "backup", folder, "--prune", 3)
    mount(disk, point)
said = "".join(prune.communicate())
verified = cluster.tarn("backup", folder, "--verify")
restored = cluster.tarn("restore", folder, "rain", "--as", "back")
verdict(
    verified.stdout.count("is whole") == 3 and restored.returncode == 0,
    f"the prune exited with {prune.returncode}: {said[:100]} {verified.stdout} The restore exited with {restored.returncode}",
)
