"""A `--prune 3` that began just before the backups' disk was mounted deletes the data of all three backups, and succeeds.

Promise: docs/operate/backups.md, `--prune COUNT` "deletes all but the newest COUNT backups", and "interrupting one does no harm
to earlier ones".
What happens: the disk holds backups 2 to 4. Backup 1 has been pruned, but they all still use its packs, as is usual. One night
the disk isn't mounted, so the nightly `tarn backup` begins in the bare mount point. The operator kills it, and mounts the disk
two seconds later. The nightly script has meanwhile gone on to `--prune 3`, which prints "Kept 0 of 0 backups, and freed ..." and
exits with 0. Backups 2 to 4 are still listed, but none can be restored.
Expected: the prune may fail, but backups 2 to 4 stay whole, as they do if the disk is mounted before it starts (the control).
How often: always (4 of 4).
Cause (read): prune_backups (cli/backup/upkeep.cpp) surveys the bare mount point, which takes 4 s as it waits for a pulse, and
orders {through 1, kept none, needed none}. Folder::prune (backup/folder.cpp) checks only that no complete backup up to `through`
is left, which is true of the real folder too, and sweeps data/000001. Nothing ties the order to the folder that was surveyed,
and the backups above `through` aren't asked what they need. Folder::give_up plays no part.
"""

# Open bug: expected to fail.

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
