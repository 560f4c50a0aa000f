"""A backup that began before the backups' disk was mounted deletes the data of every backup on that disk.

Promise: docs/operate/backups.md, "interrupting one does no harm to earlier ones". The command itself ends with "Earlier
backups are as they were". tests/promises.md N16.
What happens: the disk holds backups 2 to 4. Backup 1 has been pruned, but they all still use its packs, as is usual. One
night the disk is not yet mounted when `tarn backup` starts, as after a reboot, so it begins "backup 1" in the bare mount
point. The disk is mounted while it runs. It fails, and cleans up by deleting data/000001 of the real folder. None of the
kept backups can then be restored. No process is killed or paused.
Expected: the backup may fail, but backups 2 to 4 stay whole.
How often: always (5 of 5).
Cause (read): Folder::give_up, in backup/folder.cpp, sweeps data/N whenever manifests/N is absent, which it also is for a
pruned backup. It checks neither the attempt's claim (by-TOKEN) nor whether other backups need the files.
"""

# Open bug: expected to fail.

import atexit
import shutil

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

# The control: the disk is mounted only after the misplaced backup has ended.
unmount(point)
cluster.tarn("backup", folder)
shutil.rmtree(folder, ignore_errors=True)
mount(disk, point)
must(TARN, "backup", folder, "--verify", env=cluster.env)

unmount(point)
backup = cluster.start(TARN, "backup", folder)
while backup.poll() is None and not any(folder.glob("data/000001/[0-9]*")):
    pass
mount(disk, point)
said = "".join(backup.communicate())
print(said)
verified = cluster.tarn("backup", folder, "--verify")
restored = cluster.tarn("restore", folder, "rain", "--backup", 4, "--as", "back")
if backup.returncode == 0 and verified.returncode == 0:
    undecided("the backup ended before the disk was mounted")
verdict(
    verified.returncode == 0 and restored.returncode == 0,
    f"it said '...{said[-34:].strip()}'. {verified.stdout} The restore exited with {restored.returncode}",
)
